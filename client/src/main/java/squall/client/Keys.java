package squall.client;

import java.security.SecureRandom;
import java.util.Base64;
import squall.api.ActRequest;
import squall.api.AddServerRequest;
import squall.api.AddWebhookRequest;
import squall.api.ChangeSsoRequest;
import squall.api.ExecRequest;
import squall.api.JobsGrpc;
import squall.api.OpenFileRequest;
import squall.api.RemoveServerRequest;
import squall.api.RemoveTeamRequest;
import squall.api.RemoveWebhookRequest;
import squall.api.RerunRequest;
import squall.api.RevokeTokenRequest;
import squall.api.Secrets;
import squall.api.SetFleetRequest;
import squall.api.SetHomeRegionRequest;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SetStoreRequest;
import squall.api.SetTeamRequest;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Token;
import squall.api.UsedKeys;

/** The keys that make it harmless to send a request twice. */
public final class Keys {
  private Keys() {}

  /** Kept apart, so that a process that only reads never pays for starting it. */
  private static final class Source {
    static final SecureRandom RANDOM = new SecureRandom();
  }

  /** A key that nobody else will choose. */
  public static String random() {
    byte[] bits = new byte[15];
    Source.RANDOM.nextBytes(bits);
    return "k" + Base64.getUrlEncoder().encodeToString(bits);
  }

  /**
   * Whether a submission has it. One with no jobs is always refused, and first for its key.
   *
   * @throws SquallException if the servers cannot tell now
   */
  public static boolean isUsed(SquallClient client, String key) {
    SubmitRequest empty = SubmitRequest.newBuilder().setKey(key).build();
    return isRefusedForItsKey(() -> client.call(JobsGrpc.getSubmitMethod(), empty));
  }

  /**
   * Whether a rerun of that sweep has it. One that sets a column with no name is refused so too.
   */
  public static boolean isUsedForRerun(SquallClient client, String key, String sweep) {
    RerunRequest.Builder rerun = RerunRequest.newBuilder().setKey(key).putSet("", "");
    rerun.getSelectorBuilder().setId(sweep);
    return isRefusedForItsKey(() -> client.call(JobsGrpc.getRerunMethod(), rerun.build()));
  }

  private static boolean isRefusedForItsKey(Runnable call) {
    try {
      call.run();
      return false;
    } catch (SquallException failure) {
      SquallException refusal = Failures.refusalIn(failure);
      if (refusal.isTemporary()) {
        throw failure;
      }
      return UsedKeys.firstId(String.valueOf(refusal.getMessage())).isPresent();
    }
  }

  private static String orRandom(String given) {
    return given.isEmpty() ? random() : given;
  }

  /**
   * The request, with a random key and call ID if it takes them and has none. A new token's key is
   * its secret.
   */
  @SuppressWarnings("unchecked") // Each branch returns the type that it was given.
  static <Q> Q ensure(Q request) {
    if (request instanceof SubmitRequest submit) {
      return (Q)
          submit.toBuilder()
              .setKey(orRandom(submit.getKey()))
              .setCallId(orRandom(submit.getCallId()))
              .build();
    }
    if (request instanceof SubmitSweepRequest sweep) {
      return (Q)
          sweep.toBuilder()
              .setKey(orRandom(sweep.getKey()))
              .setCallId(orRandom(sweep.getCallId()))
              .build();
    }
    if (request instanceof RerunRequest rerun) {
      return (Q)
          rerun.toBuilder()
              .setKey(orRandom(rerun.getKey()))
              .setCallId(orRandom(rerun.getCallId()))
              .build();
    }
    if (request instanceof ActRequest act && act.getKey().isEmpty()) {
      return (Q) act.toBuilder().setKey(random()).build();
    }
    if (request instanceof SetFleetRequest fleet && fleet.getKey().isEmpty()) {
      return (Q) fleet.toBuilder().setKey(random()).build();
    }
    if (request instanceof SetQueueRequest queue && queue.getKey().isEmpty()) {
      return (Q) queue.toBuilder().setKey(random()).build();
    }
    if (request instanceof SetPoolRequest pool && pool.getKey().isEmpty()) {
      return (Q) pool.toBuilder().setKey(random()).build();
    }
    if (request instanceof SetTeamRequest team && team.getKey().isEmpty()) {
      return (Q) team.toBuilder().setKey(random()).build();
    }
    if (request instanceof RemoveTeamRequest team && team.getKey().isEmpty()) {
      return (Q) team.toBuilder().setKey(random()).build();
    }
    if (request instanceof AddServerRequest add && add.getKey().isEmpty()) {
      return (Q) add.toBuilder().setKey(random()).build();
    }
    if (request instanceof RemoveServerRequest remove && remove.getKey().isEmpty()) {
      return (Q) remove.toBuilder().setKey(random()).build();
    }
    if (request instanceof SetHomeRegionRequest home && home.getKey().isEmpty()) {
      return (Q) home.toBuilder().setKey(random()).build();
    }
    if (request instanceof RevokeTokenRequest revoke && revoke.getKey().isEmpty()) {
      return (Q) revoke.toBuilder().setKey(random()).build();
    }
    if (request instanceof ExecRequest exec) {
      return (Q) exec.toBuilder().setKey(orRandom(exec.getKey())).build();
    }
    if (request instanceof OpenFileRequest file) {
      return (Q) file.toBuilder().setKey(orRandom(file.getKey())).build();
    }
    if (request instanceof SetStoreRequest store) {
      return (Q) store.toBuilder().setKey(orRandom(store.getKey())).build();
    }
    if (request instanceof AddWebhookRequest add) {
      return (Q) add.toBuilder().setKey(orRandom(add.getKey())).build();
    }
    if (request instanceof RemoveWebhookRequest remove) {
      return (Q) remove.toBuilder().setKey(orRandom(remove.getKey())).build();
    }
    if (request instanceof ChangeSsoRequest sso) {
      return (Q) sso.toBuilder().setKey(orRandom(sso.getKey())).build();
    }
    if (request instanceof Token token && token.getSecret().isEmpty()) {
      return (Q) token.toBuilder().setSecret(Secrets.draw()).build();
    }
    return request;
  }
}
