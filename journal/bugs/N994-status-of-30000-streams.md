# N994: The status of 30,000 streams and 200 queries fails

Status: open

`bench skywatch --nodes-per-region 3 --streams-per-site 500 --heap 1g --seed 43002` ended at a70f39b5 with `call get_status to node r02-n01 failed: the connection closed`.
It ran once, and its logs were not kept. The cause is unknown.
