# Webhooks

## Problem

The only way to call a receiver was `subscribe --exec curl ...`, which runs at most once, and only for new alerts.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is the state? | The catalog; the alert state file | The file. The catalog is off the data path, and a cut-off region could not write it. So a standby needs the same file system, and waits for its lock. |
| What is the key? | A digest of the change; its number; both | Both. Equal stable rows, and an update back to earlier values, have equal digests. A number alone would hide new changes after the loss of the state. |
| What does a 4xx mean? | Skip; exit; retry | Retry, and report. An expired credential or a deployment gives 4xx too, and a skipped change is lost. |

## Runs

Two runs on six node processes, beside those of the [backup](backup.md). A real receiver answered 503 or closed the connection for 60 s. Two publishers and two nodes were killed, and a region was cut off.
The receiver got 704 and 784 changes with consecutive numbers, among them 83 and 96 tentative alerts and 4 and 2 withdrawals. The confirmations equalled the record. HTTPS and a standby on another machine were not tried.
