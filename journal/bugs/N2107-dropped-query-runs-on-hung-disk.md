# N2107: a dropped query ran on while one replica's syncs hung

Status: fixed

- **Found by** the storage tester, a model. 60 s after the drop, the subscription had 272 stable rows of later input.
- **Cause.** A replica learns of a drop only once its catalog is synced. It kept reporting later frontiers, and the drain's end followed them.
- **Fix.** A replica that [has not learned of the drop](N2541-drop-with-hung-replica-at-fence.md) makes the drain end at a fence, as a silent one does.
- **Test.** `UnwritableDiskTest.dropEndsTheRecordWhileTheSyncsOfOneReplicaHang`.
