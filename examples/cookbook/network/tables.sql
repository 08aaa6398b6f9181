-- Detections of four invented sites. Each site is one stream.
CREATE TABLE hits (
  ts TIMESTAMP(6) NOT NULL, site VARCHAR NOT NULL, frequency_mhz DOUBLE, beam INT, dm DOUBLE, snr DOUBLE, ra DOUBLE, dec DOUBLE
) WITH (stream_column = 'site', comment = '#');
CREATE STREAM 'north' INTO hits WITH (region = 'r01');
CREATE STREAM 'south' INTO hits WITH (region = 'r02');
CREATE STREAM 'east' INTO hits WITH (region = 'r03');
CREATE STREAM 'low' INTO hits WITH (region = 'r03');

-- Synthetic pulses that the sites add to their data.
CREATE TABLE injections (ts TIMESTAMP(6) NOT NULL, injection_id INT, site VARCHAR, dm DOUBLE, snr DOUBLE);
CREATE STREAM 'injector' INTO injections WITH (region = 'r01');

-- A catalogue that changes hourly. A row replaces the previous one of its name.
CREATE TABLE sources (ts TIMESTAMP(6) NOT NULL, name VARCHAR PRIMARY KEY, ra DOUBLE, dec DOUBLE, dm DOUBLE, retracted BOOLEAN);
CREATE STREAM 'curator' INTO sources WITH (region = 'r02');

-- The brightest hit of each pulse at each site.
CREATE VIEW events AS
SELECT ts, site, frequency_mhz, dm, snr, ra, dec
FROM TABLE(CLUSTER(TABLE hits PARTITION BY site, DESCRIPTOR(ts), INTERVAL '64' MILLISECOND,
                   DESCRIPTOR(dm), 3.5, INTERVAL '250' MILLISECOND))
QUALIFY ROW_NUMBER() OVER (PARTITION BY site, window_end, cluster_id ORDER BY snr DESC) = 1;
