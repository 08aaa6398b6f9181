-- MeerTRAP candidates with an index first: tabs and no header.
CREATE TABLE meertrap (ts TIMESTAMP(6) NOT NULL, dm DOUBLE, width_ms DOUBLE, snr DOUBLE, beam INT, ra DOUBLE, decl DOUBLE) WITH (
  columns = '_,mjd,dm,width_ms,snr,beam,ra,decl,_,_',
  set = 'ts = FROM_MJD(mjd), ra = HMS_TO_DEG(ra), decl = DMS_TO_DEG(decl)'
);
CREATE STREAM 'meerkat' INTO meertrap;
CREATE QUERY meertrap_rows AS SELECT * FROM meertrap;
