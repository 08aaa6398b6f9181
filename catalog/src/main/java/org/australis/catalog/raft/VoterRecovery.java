package org.australis.catalog.raft;

import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import java.util.Arrays;
import java.util.List;
import org.australis.catalog.BootMemorySection;
import org.australis.core.io.BootMemory;
import org.australis.core.io.Environment;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a voter may rely on its disk, which may be an old copy that lacks votes and entries. Unless the boot
 * memory vouches for the disk, the voter needs a {@link VoteFloor} from the hellos of all other voters, from a barrier
 * that a majority has committed without it, or from an operator. No transition depends on time.
 *
 * <p>Invariants, which models/catalog.pml checks: without a floor, the voter sends no Raft message. With one, it grants
 * no vote up to the floor's term, and supports no candidate, itself included, whose log ends before the floor's position.
 */
final class VoterRecovery {
    /** The states, in the order in which a voter passes them. */
    enum State {
        WAITING_FOR_FLOOR,
        CATCHING_UP,
        RECOVERED
    }

    private final DurableRaftStore store;
    private final BootMemory bootMemory;
    private final long barrierRequestId;
    private final boolean isDiskRolledBack;
    private State state;
    private VoteFloor floor = VoteFloor.INITIAL;
    private byte @Nullable [] bootMemoryValue;

    /** {@code isNewIdentity} is whether this process has created the identity in {@code store}. */
    VoterRecovery(Environment environment, DurableRaftStore store, boolean isNewIdentity) {
        this.store = store;
        bootMemory = new BootMemorySection(environment.bootMemory(), "vote-floor");
        bootMemoryValue = bootMemory.read();
        barrierRequestId = environment.random().nextLong() | 1;
        state = isNewIdentity || isDiskCurrent() ? State.RECOVERED : State.WAITING_FOR_FLOOR;
        isDiskRolledBack = !isNewIdentity && isBootMemoryAhead();
    }

    /** Returns whether an earlier process of this machine had a longer log than the disk had at the start. */
    boolean isDiskRolledBack() {
        return isDiskRolledBack;
    }

    State getState() {
        if (state == State.CATCHING_UP && !store.getVoteFloor().position().isBefore(floor.position())) {
            state = State.RECOVERED;
        }
        return state;
    }

    VoteFloor getFloor() {
        return floor;
    }

    /** Returns the identifier under which this process asks the leader for a barrier, or 0 if it needs none. */
    long getBarrierRequestId() {
        return state == State.WAITING_FOR_FLOOR ? barrierRequestId : 0;
    }

    /** A new identity has cast no vote and has acknowledged no entry. */
    void recordNewIdentity() {
        state = State.RECOVERED;
        floor = VoteFloor.INITIAL;
    }

    /** Returns whether the hellos give a new floor. {@code includesEveryPeer} is false if a voter is silent. */
    boolean updateFloor(List<VoterHello> hellos, boolean includesEveryPeer) {
        List<VoterHello> groupHellos = hellos.stream()
                .filter(hello -> hello.founders().equals(store.getFounders()))
                .toList();
        if (includesEveryPeer) {
            return adoptFloor(
                    groupHellos.stream().map(VoterHello::voteFloor).reduce(VoteFloor.INITIAL, VoteFloor::merge));
        }
        return groupHellos.stream()
                .flatMap(hello -> hello.barriers().stream())
                .filter(barrier -> barrier.requestId() == getBarrierRequestId())
                .findFirst()
                .map(barrier -> adoptFloor(new VoteFloor(barrier.position().term(), barrier.position())))
                .orElse(false);
    }

    /** Returns whether Raft may handle a received message. Without responses to its pre-votes, it never campaigns. */
    boolean isPermitted(RaftMessage message) {
        return getState() == State.RECOVERED
                || switch (message) {
                    case VoteRequest request -> reachesFloor(request.getLastLogTerm(), request.getLastLogIndex());
                    case PreVoteRequest request -> reachesFloor(request.getLastLogTerm(), request.getLastLogIndex());
                    case PreVoteResponse _ -> false;
                    default -> true;
                };
    }

    /** Runs {@code sender} once the current state is durable and the boot memory has recorded it. */
    void sendWhenDurable(Runnable sender) {
        WireWriter writer = new WireWriter();
        writer.writeBoolean(getState() == State.RECOVERED);
        VoterId.write(writer, store.getId());
        store.getVoteFloor().write(writer);
        byte[] value = writer.toByteArray();
        store.runWhenDurable(() -> {
            if (!Arrays.equals(value, bootMemoryValue)) {
                bootMemory.write(value);
                bootMemoryValue = value;
            }
            sender.run();
        });
    }

    /** Each floor is sufficient by itself, so a lower one replaces one that a lost voter has made unreachable. */
    private boolean adoptFloor(VoteFloor newFloor) {
        boolean isAdopted = switch (getState()) {
            case WAITING_FOR_FLOOR -> true;
            case CATCHING_UP -> newFloor.position().isBefore(floor.position());
            case RECOVERED -> false;
        };
        if (isAdopted) {
            floor = newFloor;
            state = State.CATCHING_UP;
        }
        return isAdopted;
    }

    private boolean reachesFloor(int lastLogTerm, long lastLogIndex) {
        return !new TermAndIndex(lastLogTerm, lastLogIndex).isBefore(floor.position());
    }

    private boolean isBootMemoryAhead() {
        if (bootMemoryValue == null) {
            return false;
        }
        WireReader reader = new WireReader(bootMemoryValue);
        reader.readBoolean();
        return VoterId.read(reader).equals(store.getId())
                && store.getVoteFloor()
                        .position()
                        .isBefore(VoteFloor.read(reader).position());
    }

    private boolean isDiskCurrent() {
        if (bootMemoryValue == null) {
            return false;
        }
        WireReader reader = new WireReader(bootMemoryValue);
        return reader.readBoolean()
                && VoterId.read(reader).equals(store.getId())
                && store.getVoteFloor().covers(VoteFloor.read(reader));
    }
}
