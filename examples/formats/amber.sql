-- AMBER triggers: spaces, a header that begins with #, and seconds since the start of the observation.
-- The file does not hold that start, so replace the timestamp below with yours.
CREATE TABLE amber (ts TIMESTAMP(9) NOT NULL, beam_id INT, integration_step INT, dm DOUBLE, snr DOUBLE) WITH (
  set = 'ts = TIMESTAMP ''2020-01-01 00:00:00'' + CAST(time AS DECIMAL(18, 9)) * INTERVAL ''1'' SECOND'
);
CREATE STREAM 'cb00' INTO amber;
CREATE QUERY amber_rows AS SELECT * FROM amber;
