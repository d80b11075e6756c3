package squall.server.host.security;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import squall.api.Token;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.replication.TimeStanding;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.call.Refusal.Kind;
import squall.server.call.SharedRead;
import squall.server.jobs.input.Stamp;

/** Recognises tokens from this server's copy of the cluster's settings, and changes them there. */
public final class Tokens implements TokenCheck {
  private static final long REFRESH_TIMEOUT_MS = 2_000;

  /** Strangers can cause refreshes, so there are at most twenty a second, shared by all. */
  private static final long REFRESH_GAP_MS = 50;

  /** A copy that was confirmed this long ago may lack a revocation. */
  private static final long FRESH_MS = 1_000;

  private static final long CATCH_UP_MS = 1_000;

  private static final int MAX_WAITING = 4_096;

  /** In a rush of logins every server has a change to make, and only one wins each round. */
  private static final int CHANGE_ATTEMPTS = 30;

  private static final String SCHEME = "Bearer ";

  /** The pass of the call that a service is being given. */
  public static final Context.Key<Pass> CALLER = Context.key("pass");

  /** A recognised token. */
  public record Pass(String hash, Token token) {}

  private record Parsed(@Nullable ByteString stored, TokenTable table) {}

  private record Edition(@Nullable ByteString stored, long expired) {}

  private final Cluster cluster;
  private final Loop loop;
  private final SharedRead<Parsed> refresh = new SharedRead<>(this::refreshOnce);
  private final Semaphore waiting = new Semaphore(MAX_WAITING);
  private volatile Parsed parsed = new Parsed(null, TokenTable.EMPTY);

  /** When the last refresh that succeeded was asked for. */
  private volatile long confirmedMs = Long.MIN_VALUE / 2;

  public Tokens(Cluster cluster, Loop loop) {
    this.cluster = cluster;
    this.loop = loop;
  }

  /**
   * Checks an Authorization header, from any thread. A known token is answered at once. Any other
   * may be newer than this server's settings, so it is answered on {@code later}, after a refresh.
   */
  @Override
  public CompletableFuture<Pass> recognise(@Nullable String header, Executor later) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return CompletableFuture.failedFuture(
          Kind.UNAUTHENTICATED.because(
              "Send a token, in the header 'Authorization: Bearer TOKEN'."));
    }
    int pin = header.indexOf('.');
    String secret = header.substring(SCHEME.length(), pin < 0 ? header.length() : pin).strip();
    if (!TokenTable.couldBeSecret(secret)) {
      return CompletableFuture.failedFuture(unknown());
    }
    String hash = TokenTable.hash(secret);
    Token token = current().table().find(hash);
    if (token == null) {
      return recogniseAfterRefresh(hash, later);
    }
    return hasExpired(token)
        ? CompletableFuture.failedFuture(expired(token))
        : CompletableFuture.completedFuture(new Pass(hash, token));
  }

  @Override
  public boolean isRevoked(Pass pass) {
    return current().table().find(pass.hash()) == null || hasExpired(pass.token());
  }

  /** An expiry itself removes nothing. */
  private boolean hasExpired(Token token) {
    return token.getExpiresMs() != 0 && TokenTable.hasExpired(token, expiredByMs());
  }

  /**
   * The earliest of the servers' clocks while they disagree, and its own while it has heard none.
   */
  private long expiredByMs() {
    return hasOnlyOwnClock() ? loop.wallMs() : surelyPastMs();
  }

  private boolean hasOnlyOwnClock() {
    return cluster.timeStanding() == TimeStanding.UNCHECKED;
  }

  /** A time that has come, if any server's clock is right. */
  public long surelyPastMs() {
    return loop.wallMs() - cluster.timeDoubtMs();
  }

  @Override
  public CompletableFuture<Boolean> catchUp(Executor later) {
    if (loop.nowMs() - confirmedMs < FRESH_MS) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.completedFuture(true)
        .thenComposeAsync(
            _ ->
                latest()
                    .handle((_, failure) -> failure == null)
                    .applyToEither(Calls.after(loop, CATCH_UP_MS).thenApply(_ -> false), ok -> ok),
            loop)
        .thenApplyAsync(refreshed -> refreshed || hearsMostServers(), later);
  }

  /** Call it on the loop a few times a second, so that {@link #catchUp} seldom has to wait. */
  public void keepFresh() {
    var _ = refresh.get();
  }

  /** Servers pass newer settings to those that they hear, with or without a leader. */
  private boolean hearsMostServers() {
    List<Cluster.Member> servers = cluster.members();
    return servers.stream().filter(Cluster.Member::reachable).count() > servers.size() / 2;
  }

  @Override
  public Object edition() {
    Parsed now = current();
    return new Edition(now.stored(), now.table().countExpired(expiredByMs()));
  }

  /** The table with every change that was answered before this call. Call it on the loop. */
  public CompletableFuture<TokenTable> latest() {
    return refresh.get().thenApply(Parsed::table);
  }

  /**
   * Edits the latest table, if that still holds the editor's token, and tries again if another
   * admin got there first. A repeat of a change that was made edits nothing. On the loop.
   */
  public CompletableFuture<TokenTable> change(
      Pass editor, Stamp stamp, UnaryOperator<TokenTable> edit) {
    return change(stamp, table -> edit.apply(holding(editor, table)), CHANGE_ATTEMPTS);
  }

  /** The same for a login or a logout, which brings another proof than a token. On the loop. */
  public CompletableFuture<TokenTable> change(UnaryOperator<TokenTable> edit) {
    return change(Stamp.NONE, edit, CHANGE_ATTEMPTS);
  }

  /** As last heard. Any thread may ask. */
  public TokenTable known() {
    return current().table();
  }

  /** Fails unless the latest table still holds a token. Call it on the loop. */
  public CompletableFuture<TokenTable> confirm(Pass pass) {
    return latest().thenApply(table -> holding(pass, table));
  }

  /**
   * Lets a token make a repair that needs no majority. A server that hears none may have missed a
   * revocation, so no token is enough there: the caller must show that it {@code hasConfig}. Call
   * it on the loop.
   */
  public CompletableFuture<?> confirmForRepair(Pass pass, boolean hasConfig) {
    return (hasConfig ? CompletableFuture.completedFuture(true) : catchUp(loop))
        .thenAccept(
            sure -> {
              var _ = holding(pass, current().table());
              if (!hasConfig && !(sure && cluster.hearsMostOfTheDirectory())) {
                throw Kind.FORBIDDEN.because(
                    "This server hears no majority, so it cannot tell if the token still holds. Add"
                        + " --config with the cluster's cluster.toml, or any server.toml.");
              }
            });
  }

  private static TokenTable holding(Pass pass, TokenTable table) {
    if (table.find(pass.hash()) == null) {
      throw revoked(pass);
    }
    return table;
  }

  private CompletableFuture<TokenTable> change(
      Stamp stamp, UnaryOperator<TokenTable> edit, int attempts) {
    return refresh
        .get()
        .thenCompose(
            old -> {
              TokenTable edited =
                  stamp.isDoneIn(cluster) ? current().table() : edit.apply(old.table());
              return replace(old, edited, stamp)
                  .thenCompose(
                      outcome ->
                          outcome instanceof Answer.Refused && attempts > 1
                              ? change(stamp, edit, attempts - 1)
                              : CompletableFuture.completedFuture(ifDone(outcome, edited)));
            });
  }

  private CompletableFuture<Answer> replace(Parsed old, TokenTable edited, Stamp stamp) {
    return Calls.ask(
        done ->
            cluster.changeSetting(
                TokenTable.SETTING, old.stored(), edited.stored(), stamp.receipt(), loop, done));
  }

  private CompletableFuture<Pass> recogniseAfterRefresh(String hash, Executor later) {
    if (!waiting.tryAcquire()) {
      return CompletableFuture.failedFuture(
          Kind.UNAVAILABLE.because("Too many unknown tokens are being checked. Try again."));
    }
    return CompletableFuture.completedFuture(hash)
        .thenComposeAsync(_ -> latest(), loop)
        .whenCompleteAsync((_, _) -> waiting.release(), later)
        .thenApply(
            table -> {
              Token token = table.find(hash);
              if (token == null) {
                throw unknown();
              }
              if (hasExpired(token)) {
                throw expired(token);
              }
              return new Pass(hash, token);
            });
  }

  private CompletableFuture<Parsed> refreshOnce() {
    return Calls.after(loop, REFRESH_GAP_MS)
        .thenCompose(
            _ -> {
              long askedMs = loop.nowMs();
              return Calls.<Answer>ask(
                      done -> cluster.refreshSettings(REFRESH_TIMEOUT_MS, loop, done))
                  .thenApply(outcome -> confirmedMs = ifDone(outcome, askedMs));
            })
        .thenApply(_ -> current());
  }

  @SuppressWarnings("ReferenceEquality") // Each call asks, so equal bytes are compared only once.
  private Parsed current() {
    ByteString stored = cluster.settings().get(TokenTable.SETTING);
    Parsed last = parsed;
    if (stored != last.stored()) {
      boolean same = Objects.equals(stored, last.stored());
      last = new Parsed(stored, same ? last.table() : TokenTable.parse(stored));
      parsed = last;
    }
    return last;
  }

  private static <T> T ifDone(Answer outcome, T value) {
    return switch (outcome) {
      case Answer.Value _ -> value;
      case Answer.Refused(String reason) -> throw outOfReach(reason);
      case Answer.Unknown(String reason) -> throw outOfReach(reason);
    };
  }

  private static Refusal outOfReach(String reason) {
    return Kind.UNAVAILABLE.because("The cluster's list of tokens is out of reach. " + reason);
  }

  /** For a token that was good when its call or connection began. */
  public static Refusal revoked(Pass pass) {
    long expiresMs = pass.token().getExpiresMs();
    return Kind.UNAUTHENTICATED.because(
        expiresMs == 0
            ? "The token was revoked."
            : "The token was revoked, or has expired: it was to last until %s."
                .formatted(time(expiresMs)));
  }

  /** One wrong clock must send a caller to another server, and not end its wait. */
  private Refusal expired(Token token) {
    if (hasOnlyOwnClock()) {
      return Kind.UNAVAILABLE.because(
          "The token has expired by this server's clock, which no other server has confirmed yet."
              + " This call was not saved. Use another server.");
    }
    return Kind.UNAUTHENTICATED.because(
        "The token '%s' expired at %s. Its jobs go on. %s"
            .formatted(
                token.getName(),
                time(token.getExpiresMs()),
                TokenTable.isLogin(token) ? "Sign in again." : "Ask an admin for a new one."));
  }

  private static Instant time(long unixMs) {
    return Instant.ofEpochSecond(unixMs / 1_000);
  }

  private static Refusal unknown() {
    return Kind.UNAUTHENTICATED.because(
        "This cluster does not know the token. It may be cut short, revoked or another cluster's.");
  }
}
