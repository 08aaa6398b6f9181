#!/usr/bin/env bash
# Ingests the example into a local cluster, cuts the telescope's region off meanwhile, and checks that the cluster's
# results equal those of 'australis run' byte for byte.
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")"
australis=../../australis
detections=meertrap/test_clusterer_candidates.spccl.log
pulsars=atnf/psrcat_v167.txt
work_directory=$(mktemp -d)
export AUSTRALIS_CLUSTER=$work_directory/cluster

stop_processes() {
    [[ -z ${ingest_id:-} ]] || kill "$ingest_id" 2>/dev/null || true
    [[ ! -d $AUSTRALIS_CLUSTER ]] || $australis cluster down
    rm -rf "$work_directory"
}
trap stop_processes EXIT

echo "== Computing the expected results in one process"
$australis run -f tables.sql -f queries.sql --input detections=$detections --input pulsars=$pulsars \
    --output-dir "$work_directory/expected"

echo "== Starting 3 regions"
$australis cluster up --regions 3 --nodes-per-region 2 --wan ring
$australis sql -f tables.sql
$australis ingest pulsars $pulsars
$australis sql -f queries.sql

echo "== Replaying the detections at 300 times their speed"
$australis ingest detections $detections --region r01 --speed 300 --close &
ingest_id=$!
# Returns when the first minutes are stable, so the split falls inside the ingest.
$australis subscribe activity --stable-only --format csv --until 2019-09-17T15:15:00Z

echo "== Cutting r01 off"
$australis cluster split r01 r02,r03
sleep 8
$australis status bursts --region r01
kill -0 "$ingest_id" || { echo "error: the ingest ended before the split was healed" >&2; exit 1; }

echo "== Healing"
$australis cluster heal
wait "$ingest_id"
ingest_id=

for query in activity bursts matches; do
    $australis subscribe $query --stable-only --format csv --region r03 | cmp - "$work_directory/expected/$query.csv"
    echo "$query: identical to the result of 'australis run'"
done
