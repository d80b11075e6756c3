package squall.server.webhooks;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.NOT_FOUND;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Webhook;
import squall.core.model.Codecs;
import squall.core.proto.BatchHeader;
import squall.core.proto.StoredWebhooks;
import squall.core.proto.Submit;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.config.Addresses;
import squall.server.fleet.ClusterSettingsClient;
import squall.server.jobs.input.Stamp;

/** The cluster's webhooks, with their secrets. It is used on the front's loop. */
public record WebhookTable(FrontParts parts) {
  /** The setting's key, which carries the version of its format. */
  public static final String SETTING = "webhooks.1";

  static final int MOST = 64;
  private static final int URL_CHARS = 2_048;
  private static final String SECRET_PREFIX = "whsec_";

  /** Checks a new webhook, and draws its secret. Any thread may. */
  static Webhook create(String name, String url) {
    if (!name.matches("[A-Za-z0-9][\\w.-]{0,63}")) {
      throw INVALID.because("A webhook's name is 1 to 64 letters, digits and any of . _ -");
    }
    if (url.length() > URL_CHARS || !isAllowed(url)) {
      throw INVALID.because(
          "A webhook's URL is https://HOST/PATH, with no user name, in up to 2,048 characters."
              + " Plain HTTP is for loopback only.");
    }
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    String secret = SECRET_PREFIX + Base64.getEncoder().encodeToString(key);
    return Webhook.newBuilder().setName(name).setUrl(url).setSecret(secret).build();
  }

  private static boolean isAllowed(String url) {
    try {
      URI uri = new URI(url);
      if (uri.getHost() == null || uri.getUserInfo() != null || uri.getPort() > 65_535) {
        return false;
      }
      return "https".equals(uri.getScheme())
          || ("http".equals(uri.getScheme())
              && Addresses.isLoopback(HostAndPort.fromString(uri.getHost())));
    } catch (URISyntaxException | IllegalArgumentException _) {
      return false;
    }
  }

  static byte[] key(Webhook webhook) {
    return Base64.getDecoder().decode(webhook.getSecret().substring(SECRET_PREFIX.length()));
  }

  /** As this server last heard. */
  List<Webhook> all() {
    return parse(parts.cluster().settings().get(SETTING));
  }

  Optional<Webhook> find(String name) {
    return all().stream().filter(it -> it.getName().equals(name)).findFirst();
  }

  /** Replaces any of its name. A repeat gets the secret that was stored. */
  CompletableFuture<Webhook> add(Webhook webhook, Stamp stamp) {
    String name = webhook.getName();
    return change(
            stamp,
            all -> {
              all.removeIf(it -> it.getName().equals(name));
              if (all.size() >= MOST) {
                throw CONFLICT.because("There are " + MOST + " webhooks, the limit. Remove one.");
              }
              all.add(webhook);
            })
        .thenCompose(_ -> ClusterSettingsClient.refresh(parts))
        .thenApply(_ -> find(name).orElseThrow(() -> CONFLICT.because(missing(name))));
  }

  CompletableFuture<?> remove(String name, Stamp stamp) {
    return change(
        stamp,
        all -> {
          if (!all.removeIf(it -> it.getName().equals(name)) && !stamp.isDoneIn(parts.cluster())) {
            throw NOT_FOUND.because(missing(name));
          }
        });
  }

  /** Refuses a submission that names an unknown webhook. A rerun only inherits its name. */
  public CompletableFuture<Submit> check(Submit submit) {
    if (unknown(submit).isEmpty()) {
      return completedFuture(submit);
    }
    return ClusterSettingsClient.refresh(parts)
        .thenApply(
            _ -> {
              String name = unknown(submit);
              if (!name.isEmpty()) {
                throw INVALID.because(missing(name) + " An admin can run 'squall webhook add'.");
              }
              return submit;
            });
  }

  private String unknown(Submit submit) {
    for (int i = 0; i < submit.getBatchesCount(); i++) {
      BatchHeader header = submit.getBatches(i).getHeader();
      String name = header.getSpec().getNotify();
      if (!name.isEmpty() && header.getSweep().getRerunOf() == 0 && find(name).isEmpty()) {
        return name;
      }
    }
    return "";
  }

  static String missing(String name) {
    return "There is no webhook named '" + Refusal.shorten(name) + "'.";
  }

  private CompletableFuture<?> change(Stamp stamp, Consumer<List<Webhook>> edit) {
    return ClusterSettingsClient.update(
        parts,
        SETTING,
        stored -> {
          List<Webhook> all = new ArrayList<>(parse(stored));
          edit.accept(all);
          return StoredWebhooks.newBuilder().addAllWebhooks(all).build().toByteString();
        },
        stamp);
  }

  private static List<Webhook> parse(@Nullable ByteString stored) {
    return stored == null
        ? List.of()
        : Codecs.parse(StoredWebhooks.parser(), stored).getWebhooksList();
  }
}
