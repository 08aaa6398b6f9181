package org.australis.dataflow.chain;

import java.util.HashMap;
import java.util.Map;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.LoopBudget;
import org.australis.dataflow.step.StepResources;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/** Creates the {@link ChainMember}s of one node, and connects their consumers to them. */
public final class ChainHost {
    private final Endpoint endpoint;
    private final StepResources resources;
    private final LoopBudget loopBudget;
    private final EventLog.Memory logMemory;
    private final Map<FragmentId, ChainMember> members = new HashMap<>();

    public ChainHost(Endpoint endpoint, StepResources resources, LoopBudget loopBudget) {
        this.loopBudget = loopBudget;
        this.endpoint = endpoint;
        this.resources = resources;
        logMemory = new EventLog.Memory(endpoint.heap());
        endpoint.messenger().listen(Service.LANES, ConsumerHandler::new);
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    /** Returns the member for this node's replica of {@code fragment}, whose operators are {@code program}. */
    public ChainMember createMember(
            DeployedQuery query, PlanFragment fragment, FragmentProgram program, LocalReplica replica) {
        FragmentId id = new FragmentId(query.getEntry().id(), fragment.stage(), fragment.partition());
        PlanGraph graph = new PlanGraph(query.getEntry().plan());
        ChainMember member = new ChainMember(
                updateRequester -> new ChainContext(
                        endpoint, resources, loopBudget, logMemory, query, graph, fragment, updateRequester),
                program,
                replica,
                () -> members.remove(id));
        members.put(id, member);
        return member;
    }

    /** If the producer does not run here, the session is closed and the consumer tries again. */
    private final class ConsumerHandler implements SessionHandler {
        private final LaneCodec codec;
        private LaneSender.@Nullable Subscriber subscriber;

        ConsumerHandler(Session session) {
            codec = new LaneCodec(session);
        }

        @Override
        public void onMessage(Session session, WireReader reader) {
            LaneMessage message = codec.readMessage(reader);
            if (subscriber != null) {
                if (message != null) {
                    subscriber.onMessage(message);
                }
            } else if (message instanceof LaneMessage.Subscribe request && members.containsKey(request.producer())) {
                subscriber = members.get(request.producer())
                        .getSender(request.isHead())
                        .addSubscriber(session, request.consumer());
            } else {
                session.close();
            }
        }

        @Override
        public void onWritable(Session session) {
            if (subscriber != null) {
                subscriber.onWritable();
            }
        }

        @Override
        public void onClose(Session session) {
            if (subscriber != null) {
                subscriber.onClose();
            }
        }
    }
}
