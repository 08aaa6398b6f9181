-- MeerTRAP candidates, version 1: tabs, no header, no index field.
CREATE TABLE meertrap_v1 (
  ts TIMESTAMP(6) NOT NULL, dm DOUBLE, width_ms DOUBLE, snr DOUBLE, beam INT, ra DOUBLE, decl DOUBLE
) WITH (
  columns = 'mjd,dm,width_ms,snr,beam,ra,decl,_,_',
  set = 'ts = FROM_MJD(mjd), ra = HMS_TO_DEG(ra), decl = DMS_TO_DEG(decl)'
);
CREATE STREAM 'meerkat' INTO meertrap_v1;
CREATE QUERY meertrap_v1_rows AS SELECT * FROM meertrap_v1;
