# N113: a version between two others delivered no live rows

Status: fixed

The history tester, a model, found it. After two replacements in one outage, 0 of 200 rows of a healthy site arrived.

**Cause.** The subscription connected only to the version at the stable frontier and to the latest one.

**Fix.** It connects to every later version.

**Test.** `ReplacementInOutageTest.middleVersionDeliversLiveRows`.
