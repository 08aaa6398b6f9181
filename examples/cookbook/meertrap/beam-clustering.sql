-- One pulse is detected in many beams and at many trial DMs. Link the detections that are at most 64 ms and 3.5 DM units
-- apart, and keep the brightest of each cluster.
CREATE VIEW pulses AS
SELECT ts, beam, dm, snr, ra, decl,
       COUNT(*) OVER same_cluster AS hit_count,
       COUNT(DISTINCT beam) OVER same_cluster AS beam_count
FROM TABLE(CLUSTER(TABLE detections, DESCRIPTOR(ts), INTERVAL '64' MILLISECOND, DESCRIPTOR(dm), 3.5, INTERVAL '2' SECOND))
WINDOW same_cluster AS (PARTITION BY window_end, cluster_id)
QUALIFY ROW_NUMBER() OVER (same_cluster ORDER BY snr DESC, ts, beam, dm) = 1;

CREATE QUERY beam_clustering AS SELECT ts, beam, dm, snr, hit_count, beam_count FROM pulses;
