-- CHIME/FRB Catalog 1: a header, -9999 for NULL, and < before an upper limit.
CREATE TABLE chime (
  ts TIMESTAMP(6) NOT NULL, tns_name VARCHAR, repeater_name VARCHAR, ra DOUBLE, dec DOUBLE, dm DOUBLE,
  width_s DOUBLE, width_is_upper_limit BOOLEAN
) WITH (
  null = '-9999',
  set = 'ts = FROM_MJD(mjd_400), dm = dm_fitb,
         width_s = REPLACE(width_fitb, ''<'', ''''), width_is_upper_limit = width_fitb LIKE ''<%'''
);
CREATE STREAM 'chime' INTO chime;
CREATE QUERY chime_rows AS SELECT * FROM chime;
