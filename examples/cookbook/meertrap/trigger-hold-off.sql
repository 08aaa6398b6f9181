-- A voltage buffer takes a minute to write out, so trigger at most once in 60 s. The filter is inside the argument, so
-- that a faint detection starts no hold-off.
CREATE QUERY trigger_hold_off AS
SELECT ts, beam, dm, snr
FROM TABLE(THROTTLE((SELECT * FROM detections WHERE snr > 10 AND dm > 50), DESCRIPTOR(ts), INTERVAL '60' SECOND));
