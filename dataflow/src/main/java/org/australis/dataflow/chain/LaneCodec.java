package org.australis.dataflow.chain;

import java.util.List;
import java.util.Objects;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.input.wire.MessageHeader;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/** Encodes the messages of one session. A reader ignores unknown types and added fields. */
final class LaneCodec {
    /** The ordinals are part of the wire format. */
    private enum Type {
        SUBSCRIBE,
        DEMAND,
        ACKNOWLEDGEMENT,
        OFFER,
        COMMITTED_FRONTIER,
        FORK,
        STEP,
        CONFIRM,
        DISCARD
    }

    private static final Type[] TYPES = Type.values();

    private final Session session;
    private final LabelCodec labels = new LabelCodec();

    LaneCodec(Session session) {
        this.session = session;
    }

    void sendMessage(LaneMessage message) {
        session.send(writer -> writeMessage(writer, message));
    }

    /** Returns null for an unknown type. */
    @Nullable
    LaneMessage readMessage(WireReader reader) {
        Type type = MessageHeader.readType(reader, TYPES);
        if (type == null) {
            return null;
        }
        return switch (type) {
            case SUBSCRIBE ->
                new LaneMessage.Subscribe(FragmentId.read(reader), reader.readBoolean(), PlanFragment.read(reader));
            case DEMAND -> readDemand(reader);
            case ACKNOWLEDGEMENT ->
                new LaneMessage.Acknowledgement(
                        reader.readLong(), reader.readVarLong(), reader.readEnum(LaneMessage.Flow.values()));
            case OFFER -> readOffer(reader);
            case COMMITTED_FRONTIER -> new LaneMessage.CommittedFrontier(reader.readLong());
            case FORK, STEP, CONFIRM, DISCARD ->
                new LaneMessage.Event(
                        reader.readLong(), reader.readVarLong(), reader.readVarLong(), readEvent(reader, type));
        };
    }

    /** The last field is optional, as in an offer. */
    private static LaneMessage.Demand readDemand(WireReader reader) {
        LaneMessage.Demand demand = new LaneMessage.Demand(
                reader.readList(WireReader::readLong),
                reader.readList(WireReader::readLong),
                List.of(),
                reader.readList(Route::read),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readLong());
        return reader.remaining() == 0
                ? demand
                : demand.addDemand(LaneMessage.Demand.createLossReport(reader.readList(WireReader::readLong)));
    }

    private static LaneMessage.Offer readOffer(WireReader reader) {
        Timeliness timeliness = reader.readEnum(Timeliness.values());
        List<Route> routes = reader.readList(Route::read);
        List<LaneTree> trees = reader.readList(LaneTree::read);
        List<Long> viableTreeIds = reader.readList(WireReader::readLong);
        return new LaneMessage.Offer(
                timeliness, reader.remaining() > 0 && reader.readBoolean(), routes, trees, viableTreeIds);
    }

    private void writeMessage(WireWriter writer, LaneMessage message) {
        switch (message) {
            case LaneMessage.Subscribe subscribe -> {
                MessageHeader.writeType(writer, Type.SUBSCRIBE);
                subscribe.producer().write(writer);
                writer.writeBoolean(subscribe.isHead());
                subscribe.consumer().write(writer);
            }
            case LaneMessage.Demand demand -> {
                MessageHeader.writeType(writer, Type.DEMAND);
                writer.writeList(demand.usedTreeIds(), WireWriter::writeLong);
                writer.writeList(demand.timelyTreeIds(), WireWriter::writeLong);
                writer.writeList(demand.requests(), (_, route) -> route.write(writer));
                writer.writeBoolean(demand.needsAllTrees());
                writer.writeBoolean(demand.needsHistory());
                writer.writeBoolean(demand.refusesSnapshots());
                writer.writeLong(demand.resultFrontier());
                if (!demand.lostTreeIds().isEmpty()) {
                    writer.writeList(demand.lostTreeIds(), WireWriter::writeLong);
                }
            }
            case LaneMessage.Acknowledgement acknowledgement -> {
                MessageHeader.writeType(writer, Type.ACKNOWLEDGEMENT);
                writer.writeLong(acknowledgement.treeId());
                writer.writeVarLong(acknowledgement.nextSequence());
                writer.writeEnum(acknowledgement.flow());
            }
            case LaneMessage.Offer offer -> {
                MessageHeader.writeType(writer, Type.OFFER);
                writer.writeEnum(offer.timeliness());
                writer.writeList(offer.routes(), (_, route) -> route.write(writer));
                writer.writeList(offer.trees(), (_, tree) -> tree.write(writer));
                writer.writeList(offer.viableTreeIds(), WireWriter::writeLong);
                if (offer.hasSteadyLag()) {
                    writer.writeBoolean(true);
                }
            }
            case LaneMessage.CommittedFrontier frontier -> {
                MessageHeader.writeType(writer, Type.COMMITTED_FRONTIER);
                writer.writeLong(frontier.time());
            }
            case LaneMessage.Event event -> writeEvent(writer, event);
        }
    }

    private void writeEvent(WireWriter writer, LaneMessage.Event message) {
        switch (message.event()) {
            case LaneEvent.Fork fork -> {
                writeEventHeader(writer, Type.FORK, message, fork.lane());
                writer.writeVarLong(fork.parent());
                writer.writeLong(fork.time());
            }
            case LaneEvent.Step step -> {
                writeEventHeader(writer, Type.STEP, message, step.lane());
                writer.writeLong(step.to());
                writer.writeBoolean(step.isWarmUp());
                writer.writeLong(step.originNanos());
                labels.write(writer, Objects.requireNonNullElse(step.newLabel(), Label.STABLE));
                writer.writeList(step.scanErrorCounts(), WireWriter::writeVarLong);
                writer.writeList(step.rows(), (_, rows) -> {
                    rows.consumer().write(writer);
                    writer.writeVarLong(rows.port());
                    writer.writeVarLong(rows.producerPartition());
                    rows.segment().write(writer);
                });
            }
            case LaneEvent.Confirm confirm -> {
                writeEventHeader(writer, Type.CONFIRM, message, confirm.lane());
                writer.writeLong(confirm.from());
                writer.writeLong(confirm.to());
            }
            case LaneEvent.Discard discard -> writeEventHeader(writer, Type.DISCARD, message, discard.lane());
        }
    }

    private static void writeEventHeader(WireWriter writer, Type type, LaneMessage.Event message, int lane) {
        MessageHeader.writeType(writer, type);
        writer.writeLong(message.treeId());
        writer.writeVarLong(message.sequence());
        writer.writeVarLong(message.byteCount());
        writer.writeVarLong(lane);
    }

    private LaneEvent readEvent(WireReader reader, Type type) {
        int lane = reader.readVarInt();
        return switch (type) {
            case FORK -> new LaneEvent.Fork(lane, reader.readVarInt(), reader.readLong());
            case CONFIRM -> new LaneEvent.Confirm(lane, reader.readLong(), reader.readLong());
            case DISCARD -> new LaneEvent.Discard(lane);
            default -> readStep(reader, lane);
        };
    }

    private LaneEvent.Step readStep(WireReader reader, int lane) {
        long to = reader.readLong();
        boolean isWarmUp = reader.readBoolean();
        long originNanos = reader.readLong();
        Label label = labels.read(reader);
        return new LaneEvent.Step(
                lane,
                to,
                isWarmUp,
                originNanos == OriginTimeline.NO_ORIGIN ? originNanos : session.toLocalNanos(originNanos),
                label.isStable() ? null : label,
                reader.readList(WireReader::readVarLong),
                reader.readList(_ -> new LaneEvent.Rows(
                        PlanFragment.read(reader), reader.readVarInt(), reader.readVarInt(), Segment.read(reader))));
    }
}
