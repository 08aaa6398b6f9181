# N3565: the broker of `KafkaLossTest` once stayed silent after its pause

Status: not reproduced

- **Found by** a developer, a model, outside CI. After the 45 s `SIGSTOP` of `anAgentThatIsKilledDuringAnOutageWaitsForTheProducers`, that test and the next ten failed. The broker's log was not kept.
- **Likely cause.** The shell that had started the tests exited at about that time. The kernel sends `SIGHUP` to an orphaned process group that has a stopped member.
- **Check.** That test then passed in 30 repetitions on a busy machine.
