# U16: A delayed HTTP replacement without `catalog_version` overrides a later one

Status: open

Known from the [journal](../name-reuse.md), and reproduced on a node. A plain `DROP QUERY` and a `CLOSE` can be delayed in the same way. The other clients send the version, or are asked whether they still wait.

| History | Required |
|---|---|
| An operator replaces a query, and later sends another replacement with `curl`. | It runs. |
| The same request is sent first, a proxy delays it, and the operator gives up and sends the other. | It is refused. |

The node gets the same bytes in the same state. The only fix is to refuse every replacement without the parameter, which breaks each documented `curl` script that has one. That was not done.

**Test.** `DelayedReplacementTest` is expected to fail.
