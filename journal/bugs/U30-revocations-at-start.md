# U30: A running process does not read new certificate revocations

Status: ruled out; no promise is broken

It was listed from the manual, by a model, and was checked only by reading. The manual promises that a process refuses what `revocations.v1.json` named at its start, which holds.
The file is distributed by the operator, since the holder of a stolen node key may write the catalog ([K29](K29-revoked-credentials.md)). `curl` and browsers would need a CRL or OCSP
service, which the authority does not have. Reloading the file and publishing a CRL would be new features, and docs/security.md states both limits.
