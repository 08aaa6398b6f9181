package org.australis.catalog.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.report.RaftGroupMembers;
import java.util.List;
import org.australis.core.io.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, replaces the old identity of a voter with its new one: remove, add as a learner, then promote. */
final class VoterReplacement {
    private static final Logger LOG = LoggerFactory.getLogger(VoterReplacement.class);

    private VoterReplacement() {}

    /** Starts the next membership change that the hellos call for, if none is in progress. */
    static void startNextChange(RaftNode leader, List<VoterHello> hellos) {
        RaftGroupMembers members = leader.getCommittedMembers();
        if (members.getLogIndex() != leader.getEffectiveMembers().getLogIndex()) {
            return;
        }
        for (VoterHello hello : hellos) {
            if (members.getMembers().contains(hello.id())
                    && !members.getVotingMembers().contains(hello.id())
                    && hello.voteFloor().position().index() >= members.getLogIndex()) {
                changeMembership(leader, hello.id(), MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
                return;
            }
        }
        List<VoterId> joiners = hellos.stream()
                .filter(hello -> !hello.voting() && !members.getMembers().contains(hello.id()))
                .map(VoterHello::id)
                .toList();
        for (RaftEndpoint member : members.getMembers()) {
            if (joiners.stream().anyMatch(joiner -> joiner.node().equals(((VoterId) member).node()))) {
                changeMembership(leader, member, MembershipChangeMode.REMOVE_MEMBER);
                return;
            }
        }
        if (!joiners.isEmpty()) {
            changeMembership(leader, joiners.getFirst(), MembershipChangeMode.ADD_LEARNER);
        }
    }

    private static void changeMembership(RaftNode leader, RaftEndpoint member, MembershipChangeMode mode) {
        Futures.addCallbacks(
                leader.changeMembership(
                        member, mode, leader.getCommittedMembers().getLogIndex()),
                result -> LOG.info("catalog membership change {} of {} is committed", mode, member),
                error -> LOG.info("catalog membership change {} of {} failed: {}", mode, member, error.getMessage()));
    }
}
