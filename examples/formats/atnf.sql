-- The ATNF Pulsar Catalogue: semicolons, no header, and * for NULL. Its rows have no time, so they all get one here.
-- ../meertrap/tables.sql loads the same file as a reference table.
CREATE TABLE atnf (ts TIMESTAMP(0) NOT NULL, name VARCHAR, ra DOUBLE, decl DOUBLE, dm DOUBLE) WITH (
  columns = 'name,_,ra,_,_,decl,_,_,_,_,_,dm,_,_,_',
  null = '*',
  set = 'ts = TIMESTAMP ''2000-01-01 00:00:00'', ra = HMS_TO_DEG(ra), decl = DMS_TO_DEG(decl)'
);
CREATE STREAM 'atnf' INTO atnf;
CREATE QUERY atnf_rows AS SELECT name, dm, ra, decl FROM atnf;
