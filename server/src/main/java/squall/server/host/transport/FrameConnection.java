package squall.server.host.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.Frames;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.host.security.Tokens;

/** Serves one connection in {@link Frames}. Its event loop owns it. */
final class FrameConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FrameConnection.class);
  private static final int MAX_TEXT_BYTES = 1 << 10;
  private static final int CALL_OVERHEAD_BYTES = 2 << 10;

  /** The memory for a frame that waits to be written, besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 512;

  private static final int CALL_OFFSET = 4;
  private static final int KIND_OFFSET = 8;

  /** A vanished machine never closes its connection. One with no calls lasts at most twice this. */
  private static final int IDLE_S = 45;

  private static final CompletableFuture<?> ENCODED = CompletableFuture.completedFuture(true);

  private final Channel channel;
  private final ClientConnection connection;
  private final Map<String, ApiMethod> endpoints;
  private final IntObjectMap<IncomingCall> calls = new IntObjectHashMap<>(2);
  private final Reader reader = new Reader();
  private final SocketReads reads;
  private final Future<?> idleChecks;
  private @Nullable Outbox outbox;
  private @Nullable CompletableFuture<Tokens.Pass> pass;

  private String toldServers = "";

  /** Null until its client asks. */
  private @Nullable String toldLeaders;

  private boolean hasSaidItsLevel;
  private boolean toldToAvoid;
  private boolean usedSinceCheck;
  private int positionParts = 1;
  private boolean dropDue;
  private long unwrittenFrames;

  FrameConnection(ClientConnection connection, Map<String, ApiMethod> endpoints) {
    this.channel = connection.channel;
    this.connection = connection;
    this.endpoints = endpoints;
    connection.weighBy(() -> unwrittenFrames * FRAME_OVERHEAD_BYTES);
    reads = channel.config().getRecvByteBufAllocator();
    reads.follow(reader::awaitedBytes);
    idleChecks = channel.eventLoop().scheduleWithFixedDelay(this::check, IDLE_S, IDLE_S, SECONDS);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    outbox = new Outbox(context, this::tellNews);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    while (pass == null && bytes.isReadable()) {
      // The token is read alone, since what follows must wait while an unknown one is looked up.
      reader.read(bytes.readSlice(1));
    }
    if (pass != null && !pass.isDone()) {
      connection.input.putBack(bytes);
    } else {
      reader.read(bytes);
      bytes.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    idleChecks.cancel(false);
    List.copyOf(calls.values()).forEach(IncomingCall::cancel);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("The connection from {} failed", channel.remoteAddress(), cause);
    ClientConnection.drop(channel);
  }

  private void forget(int id) {
    calls.remove(id);
    connection.noteOpenCalls(calls.size());
  }

  private void check() {
    if (!usedSinceCheck && calls.isEmpty()) {
      ClientConnection.drop(channel);
    }
    usedSinceCheck = false;
  }

  private void recognise(String token) {
    pass = connection.recognise("Bearer " + token);
    // The call that it was opened for may have been answered elsewhere meanwhile.
    connection.noteOpenCalls(calls.size());
    pong();
    var _ = pass.thenRunAsync(this::tellServers, channel.eventLoop());
  }

  private void tellServers() {
    String urls = connection.serverUrls();
    if (!urls.equals(toldServers)) {
      toldServers = urls;
      tell(Frames.SERVERS, urls);
    }
    if (toldLeaders != null && !toldLeaders.equals(connection.leaders())) {
      toldLeaders = connection.leaders();
      tell(Frames.LEADERS, toldLeaders);
    }
    if (toldToAvoid != connection.shouldAvoid()) {
      toldToAvoid = !toldToAvoid;
      frame(0, Frames.AVOID, 1, () -> {}).writeBoolean(toldToAvoid);
    }
  }

  private void hearPosition(String position) {
    if (position.equals(Frames.ALL_POSITIONS)) {
      positionParts = Integer.MAX_VALUE;
    }
    connection.hearPosition(position);
  }

  private void tell(byte kind, String news) {
    byte[] text = news.getBytes(UTF_8);
    frame(0, kind, text.length, () -> {}).writeBytes(text);
  }

  private void pong() {
    if (channel.isWritable()) {
      frame(0, Frames.PING, 0, () -> {});
    }
  }

  private void open(int id, String method, CompletableFuture<Tokens.Pass> token) {
    if (calls.containsKey(id)) {
      // Its answers could not be told from those of the call that has the number.
      ClientConnection.drop(channel);
      return;
    }
    usedSinceCheck = true;
    if (token.isCompletedExceptionally() && !dropDue) {
      // The client's next connection has its token looked up afresh.
      dropDue = true;
      var _ = channel.eventLoop().schedule(() -> ClientConnection.drop(channel), 1, SECONDS);
    }
    ApiMethod endpoint = endpoints.get(method);
    FrameExchange exchange = new FrameExchange(id);
    if (endpoint == null) {
      String why = "This server has no call " + method + ". It may be older than its client.";
      exchange.end(Status.UNIMPLEMENTED.withDescription(why), new Metadata(), () -> {});
      return;
    }
    IncomingCall call = IncomingCall.of(endpoint, connection, exchange);
    calls.put(id, call);
    connection.noteOpenCalls(calls.size());
    if (token.isCompletedExceptionally()) {
      call.fail(Calls.cause(token.exceptionNow()));
    } else {
      call.open(token.resultNow());
    }
    if (connection.streams > 0) {
      reads.takeWholeRecords();
    }
  }

  /** Begins a frame, and gives the buffer to which its payload must be appended at once. */
  private ByteBuf frame(int id, byte kind, int length, Runnable sent) {
    Outbox out = requireNonNull(outbox);
    ByteBuf room = out.room(Frames.HEADER_BYTES + length);
    unwrittenFrames++;
    out.sent()
        .addListener(
            _ -> {
              unwrittenFrames--;
              sent.run();
            });
    return room.writeInt(length).writeInt(id).writeByte(kind);
  }

  private void write(int id, byte kind, Outgoing message, Runnable sent) {
    message.appendTo(frame(id, kind, message.size(), sent));
  }

  private void tellNews() {
    connection.nextPosition(positionParts).ifPresent(position -> tell(Frames.POSITION, position));
    tellServers();
  }

  private final class Reader extends MessageReader {
    /** The call whose message is arriving. */
    private int receiving;

    Reader() {
      super(Frames.HEADER_BYTES, 0);
    }

    @Override
    protected boolean accepts(ByteBuffer header, long length) {
      receiving = header.getInt(CALL_OFFSET);
      if (header.get(KIND_OFFSET) == Frames.MESSAGE) {
        IncomingCall call = calls.get(receiving);
        return call != null && call.reserve(length, length);
      }
      if (length > MAX_TEXT_BYTES) {
        ClientConnection.drop(channel);
      }
      return channel.isActive();
    }

    @Override
    protected void onMessage(ByteBuffer header, byte[] payload) {
      int id = header.getInt(CALL_OFFSET);
      byte kind = header.get(KIND_OFFSET);
      IncomingCall call = calls.get(id);
      if (pass == null) {
        recognise(kind == Frames.TOKEN ? new String(payload, UTF_8) : "");
      } else if (kind == Frames.PING) {
        pong();
      } else if (kind == Frames.POSITION) {
        hearPosition(new String(payload, UTF_8));
      } else if (kind == Frames.LEADERS) {
        toldLeaders = requireNonNullElse(toldLeaders, "");
      } else if (kind == Frames.API_LEVEL) {
        hasSaidItsLevel = true;
      } else if (kind == Frames.OPEN) {
        open(id, new String(payload, UTF_8), pass);
      } else if (call != null) {
        switch (kind) {
          case Frames.MESSAGE -> call.receive(payload);
          case Frames.HALF_CLOSE -> call.halfClose();
          default -> {
            forget(id);
            call.cancel();
          }
        }
      }
    }
  }

  private final class FrameExchange implements Exchange {
    private final int id;

    FrameExchange(int id) {
      this.id = id;
    }

    @Override
    public int overheadBytes() {
      return CALL_OVERHEAD_BYTES;
    }

    @Override
    public void send(Message message, Runnable sent) {
      write(id, Frames.MESSAGE, Outgoing.of(message), sent);
    }

    @Override
    public CompletableFuture<?> reply(Outgoing reply, Runnable sent) {
      Status refusal = hasSaidItsLevel ? Status.OK : OlderClients.check(reply);
      if (refusal.isOk()) {
        forget(id);
        write(id, Frames.LAST_MESSAGE, reply, sent);
      } else {
        end(refusal, new Metadata(), sent);
      }
      return ENCODED;
    }

    @Override
    public void end(Status status, Metadata trailers, Runnable sent) {
      forget(id);
      if (reader.receiving == id) {
        reader.skipRest();
      }
      byte[] text = requireNonNullElse(status.getDescription(), "").getBytes(UTF_8);
      int hintMs = Integer.parseInt(requireNonNullElse(trailers.get(Refusal.PUSHBACK_MS), "0"));
      frame(id, Frames.CLOSE, 1 + Integer.BYTES + text.length, sent)
          .writeByte(status.getCode().value())
          .writeInt(hintMs)
          .writeBytes(text);
    }
  }
}
