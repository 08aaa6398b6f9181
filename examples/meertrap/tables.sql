-- Single-pulse candidates of MeerTRAP, as one stream. The file has tabs and no header.
CREATE TABLE detections (
  ts TIMESTAMP(6) NOT NULL,
  dm DOUBLE,    -- dispersion measure, pc/cm^3
  snr DOUBLE,
  beam INT,
  ra DOUBLE,    -- degrees
  decl DOUBLE   -- degrees
) WITH (
  time_column = 'ts',
  delimiter = 'tab',
  columns = '_,mjd,dm,_,snr,beam,ra,decl,_,_',
  set = 'ts = FROM_MJD(mjd), ra = HMS_TO_DEG(ra), decl = DMS_TO_DEG(decl)'
);
CREATE STREAM 'meerkat' INTO detections WITH (region = 'r01');

-- The ATNF Pulsar Catalogue. The file has semicolons and no header, and * is NULL.
CREATE REFERENCE TABLE pulsars (name VARCHAR, ra DOUBLE, decl DOUBLE, dm DOUBLE) WITH (
  delimiter = ';',
  columns = 'name,_,ra,_,_,decl,_,_,_,_,_,dm,_,_,_',
  null = '*',
  set = 'ra = HMS_TO_DEG(ra), decl = DMS_TO_DEG(decl)'
);
