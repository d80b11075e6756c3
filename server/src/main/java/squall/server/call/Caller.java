package squall.server.call;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import java.util.function.Consumer;
import squall.api.Limits;
import squall.api.Token;

/** Who is calling. Whoever hosts the services checks the token and its role, and sets this. */
public final class Caller {
  /** The caller's token, without its secret. */
  public static final Context.Key<Token> TOKEN =
      Context.keyWithDefault("token", Token.getDefaultInstance());

  /** About how large a page of jobs the server can spare it just now. */
  public static final Context.Key<Integer> PAGE_BYTES =
      Context.keyWithDefault("page bytes", Limits.PAGE_BYTES);

  /** Lets the service of a stream ask for each message's bytes, in place of the parsed message. */
  public static final Context.Key<Consumer<Consumer<byte[]>>> STREAM_BYTES =
      Context.keyWithDefault("stream's bytes", _ -> {});

  /**
   * Lets the service of a single call give fields of its reply as bytes, just before it answers.
   * Null if the service is called by no transport.
   */
  public static final Context.Key<Consumer<ByteString>> REPLY_BYTES = Context.key("reply's bytes");

  /** The loop that the service is being called on. Null on any other thread. */
  public static final Context.Key<SocketLoop> LOOP = Context.key("loop");

  private Caller() {}
}
