package squall.replication.routing;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import squall.platform.Loop;
import squall.platform.Network;
import squall.platform.Network.Traffic;
import squall.replication.Answer;
import squall.replication.peers.PeerOutbox;
import squall.replication.peers.Roster;
import squall.replication.replica.Request;
import squall.replication.wire.Envelope;
import squall.replication.wire.ServiceCall;

/**
 * Calls from one server to a named service of another. Any thread may call; one loop keeps track.
 */
public final class Services {
  /** The group number that its messages carry. */
  private static final int NO_GROUP = -1;

  private record Service(Executor on, BiConsumer<ByteString, Consumer<ByteString>> handler) {}

  private record Call(String server, Loop.Timer timer, Consumer<Answer> callback) {}

  private final Loop loop;
  private final PeerOutbox outbox;
  private final Roster roster;
  private final Map<String, Service> services = new ConcurrentHashMap<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  public Services(Loop loop, Network network, Roster roster) {
    this.loop = loop;
    this.outbox = new PeerOutbox(loop, network, roster);
    this.roster = roster;
  }

  public void serve(
      String service, Executor on, BiConsumer<ByteString, Consumer<ByteString>> handler) {
    services.put(service, new Service(on, handler));
  }

  public void call(
      String server, String service, ByteString body, long timeoutMs, Consumer<Answer> callback) {
    if (body.size() > Request.MAX_BYTES) {
      callback.accept(Request.tooLarge(body));
    } else if (!server.equals(roster.self()) && !roster.admitted(server)) {
      callback.accept(new Answer.Refused("The cluster has no server named " + server + "."));
    } else {
      ServiceCall.Builder call = ServiceCall.newBuilder().setService(service).setBody(body);
      loop.execute(() -> send(server, call, timeoutMs, callback));
    }
  }

  /** Takes those of a frame's messages that are for services. */
  void receive(String from, List<Envelope> messages) {
    for (Envelope message : messages) {
      if (message.hasServiceCall()) {
        long id = message.getServiceCall().getId();
        handle(
            message.getServiceCall(),
            answer -> outbox.send(from, Traffic.DATA, Replies.of(NO_GROUP, id, answer)));
      } else if (message.getGroup() == NO_GROUP) {
        loop.execute(() -> finish(message.getReply().getId(), Replies.answer(message.getReply())));
      }
    }
  }

  void disconnected(String server) {
    Answer unknown = new Answer.Unknown("The connection to " + server + " was closed.");
    loop.execute(
        () ->
            calls.entrySet().stream()
                .filter(call -> call.getValue().server().equals(server))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(id -> finish(id, unknown)));
  }

  private void send(
      String server, ServiceCall.Builder call, long timeoutMs, Consumer<Answer> callback) {
    long id = loop.random().nextLong();
    Runnable expire = () -> finish(id, new Answer.Unknown(server + " did not answer in time."));
    calls.put(id, new Call(server, loop.schedule(timeoutMs, expire), callback));
    if (server.equals(roster.self())) {
      handle(call.build(), answer -> finish(id, answer));
    } else {
      Envelope.Builder message = Envelope.newBuilder().setGroup(NO_GROUP);
      outbox.send(server, Traffic.DATA, message.setServiceCall(call.setId(id)).build());
    }
  }

  /** The reply is given on the loop. */
  private void handle(ServiceCall call, Consumer<Answer> reply) {
    Consumer<Answer> onLoop = answer -> loop.execute(() -> reply.accept(answer));
    Service service = services.get(call.getService());
    if (service == null) {
      onLoop.accept(
          new Answer.Refused(roster.self() + " does not serve " + call.getService() + "."));
    } else {
      Consumer<ByteString> respond = bytes -> onLoop.accept(new Answer.Value(bytes));
      service.on().execute(() -> service.handler().accept(call.getBody(), respond));
    }
  }

  private void finish(long id, Answer answer) {
    Call call = calls.remove(id);
    if (call != null) {
      call.timer().cancel();
      call.callback().accept(answer);
    }
  }
}
