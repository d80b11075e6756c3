package squall.server.host.security;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a port needs to know of tokens. Any thread may call. */
public interface TokenCheck {
  /** Checks an Authorization header. An answer that is not ready at once comes on {@code later}. */
  CompletableFuture<Tokens.Pass> recognise(@Nullable String header, Executor later);

  /** An expired token counts as revoked. */
  boolean isRevoked(Tokens.Pass pass);

  /**
   * Completes once {@link #isRevoked} is up to date, or after a second: then with false if this
   * server is cut off. An answer that is not ready at once comes on {@code later}.
   */
  CompletableFuture<Boolean> catchUp(Executor later);

  /** It changes whenever a token is made, is revoked or expires. */
  Object edition();
}
