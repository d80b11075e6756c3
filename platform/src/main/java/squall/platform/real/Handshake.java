package squall.platform.real;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.DecoderException;
import java.security.MessageDigest;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import squall.platform.PeerGuard;
import squall.platform.PeerGuard.Credential;
import squall.platform.PeerGuard.Standing;
import squall.platform.PeerRefusal;

/**
 * Each end sends a greeting, then a keyed hash of both greetings that proves it knows the cluster's
 * secret. Greetings hold a fresh nonce, so a proof cannot be replayed, and each end puts its own
 * first, so a proof cannot be sent back to its maker. With the proof goes what this end thinks of
 * the other's certificate, so that a removed server learns why it is refused.
 */
final class Handshake {
  static final int MAX_FRAME_BYTES = 1024;
  private static final String FORMAT = "squall-peer/1";

  private static final class OtherProtocolException extends DecoderException {
    private static final long serialVersionUID = 1;

    final int theirs;
    final int ours;

    OtherProtocolException(int theirs, int ours) {
      this.theirs = theirs;
      this.ours = ours;
    }
  }

  private final PeerSettings self;
  private final @Nullable String dialled;
  private final PeerGuard guard;
  private final String greeting;
  private @Nullable Credential theirCredential;
  private String theirGreeting = "";
  private String theirAddress = "";

  /** {@code dialled} is the address that this end called, or null if it accepted the call. */
  Handshake(PeerSettings self, @Nullable String dialled, PeerGuard guard) {
    this.self = self;
    this.guard = guard;
    this.dialled = dialled;
    this.greeting =
        String.join(
            " ",
            FORMAT,
            Integer.toString(self.protocol()),
            self.clusterId(),
            self.address(),
            side(dialled != null),
            UUID.randomUUID().toString());
  }

  ByteString greeting() {
    return ByteString.copyFromUtf8(greeting);
  }

  boolean greeted() {
    return !theirGreeting.isEmpty();
  }

  /** Checks the other end's greeting, and returns this end's proof. Only TLS shows a credential. */
  ByteString answer(ByteString frame, @Nullable Credential shown) {
    // The fields go into logs.
    String text = frame.toStringUtf8().replaceAll("[^ -~]", "?");
    List<String> fields = Splitter.on(' ').splitToList(text);
    require("handshake format", fields.getFirst(), FORMAT);
    require("greeting's length", Integer.toString(fields.size()), "6");
    require("cluster ID", fields.get(2), self.clusterId());
    theirAddress = fields.get(3);
    theirCredential = shown;
    int protocol = Objects.requireNonNullElse(Ints.tryParse(fields.get(1)), 0);
    if (protocol != self.protocol()) {
      throw new OtherProtocolException(protocol, self.protocol());
    }
    require("side", fields.get(4), side(dialled == null));
    if (dialled != null) {
      require("peer address", theirAddress, dialled);
    }
    theirGreeting = text;
    return ByteString.copyFrom(proof(greeting, theirGreeting))
        .concat(ByteString.copyFromUtf8(guard.version() + " " + theirStanding().name()));
  }

  /** Checks the other end's proof, and returns its address. */
  String verify(ByteString frame) {
    byte[] expected = proof(theirGreeting, greeting);
    if (!MessageDigest.isEqual(Arrays.copyOf(frame.toByteArray(), expected.length), expected)) {
      throw new DecoderException("it does not know this cluster's secret");
    }
    if (theirStanding() != Standing.WELCOME) {
      throw new DecoderException("its certificate is " + whose(theirStanding()));
    }
    List<String> verdict =
        Splitter.on(' ').splitToList(frame.substring(expected.length).toStringUtf8());
    require("verdict's length", Integer.toString(verdict.size()), "2");
    Standing own = Enums.getIfPresent(Standing.class, verdict.getLast()).or(Standing.MISPLACED);
    if (own == Standing.REMOVED || own == Standing.SUPERSEDED) {
      guard.dismissed(own, Long.parseLong(verdict.getFirst()));
    }
    if (own != Standing.WELCOME) {
      throw new DecoderException("it takes this server's certificate for " + whose(own));
    }
    return theirAddress;
  }

  /** Why a handshake, or the TLS beneath it, has failed. */
  static PeerRefusal refusal(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String reason = String.valueOf(cause.getMessage());
    return switch (cause) {
      case OtherProtocolException other -> new PeerRefusal.OtherProtocol(other.theirs, other.ours);
      case CertificateExpiredException _, CertificateNotYetValidException _ ->
          new PeerRefusal.CertificateDates(reason);
      default -> new PeerRefusal.Stranger(reason);
    };
  }

  /** The address in the other end's greeting, if its certificate vouches for that. */
  Optional<String> vouchedAddress() {
    return theirCredential != null && theirStanding() == Standing.WELCOME
        ? Optional.of(theirAddress)
        : Optional.empty();
  }

  /** As it is now. */
  Standing theirStanding() {
    return theirCredential == null ? Standing.WELCOME : guard.judge(theirAddress, theirCredential);
  }

  private static String whose(Standing standing) {
    return standing == Standing.MISPLACED
        ? "that of another server"
        : "that of a server that has left the cluster";
  }

  private byte[] proof(String own, String other) {
    return Hashing.hmacSha256(self.secret().getBytes(UTF_8))
        .hashString(own + "\n" + other, UTF_8)
        .asBytes();
  }

  private static String side(boolean calls) {
    return calls ? "calls" : "answers";
  }

  private static void require(String what, String found, String expected) {
    if (!found.equals(expected)) {
      throw new DecoderException("its " + what + " is " + found + ", not " + expected);
    }
  }
}
