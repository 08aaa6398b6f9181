# N105: two spellings of one site were both accepted

Status: fixed

**Found by** a model's review of the code. With an `INT` site column, the sites '1' and '01' could be in two regions, and `ALTER
SITE '1'` missed streams whose rows have site 1.

**Cause.** Stream names were compared as values of their column, but sites as text.

**Fix.** A new site that equals another in value is refused, with the spelling to use. Tables that already have both keep them.

**Test.** `StreamAdministrationTest.refusesInvalidDefinitions`.
