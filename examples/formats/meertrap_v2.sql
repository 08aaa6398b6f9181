-- MeerTRAP candidates, version 2: tabs, no header, an index first, and a beam mode after the beam.
CREATE TABLE meertrap_v2 (
  ts TIMESTAMP(6) NOT NULL, dm DOUBLE, width_ms DOUBLE, snr DOUBLE, beam INT, beam_mode VARCHAR, ra DOUBLE, decl DOUBLE
) WITH (
  columns = '_,mjd,dm,width_ms,snr,beam,beam_mode,ra,decl,_,_',
  set = 'ts = FROM_MJD(mjd), ra = HMS_TO_DEG(ra), decl = DMS_TO_DEG(decl)'
);
CREATE STREAM 'meerkat' INTO meertrap_v2;
CREATE QUERY meertrap_v2_rows AS SELECT * FROM meertrap_v2;
