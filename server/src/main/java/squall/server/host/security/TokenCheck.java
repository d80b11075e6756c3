package squall.server.host.security;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a port needs to know of tokens. Any thread may call. */
public interface TokenCheck {
  /** Checks an Authorization header. An answer that is not ready at once comes on {@code later}. */
  CompletableFuture<Tokens.Pass> recognise(@Nullable String header, Executor later);

  boolean isRevoked(Tokens.Pass pass);

  /** It changes whenever a token is made or revoked. */
  @Nullable ByteString asStored();
}
