package squall.server.call;

import io.grpc.Context;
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

  private Caller() {}
}
