package squall.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import squall.api.Case;
import squall.api.OwedCase;

/** Gives a key and an ID to an owed case that no worker has sent. */
public final class OwedKeys {
  private OwedKeys() {}

  /** The same failure in another run gets other ones. */
  public static OwedCase keyed(OwedCase.Builder owed, String run) {
    Case failed = owed.getFailed();
    String identity =
        String.join(
            "\n",
            run,
            failed.getName(),
            failed.getPlacesList().toString(),
            owed.getEpoch() + " " + owed.getPathHash());
    long key = Hashing.farmHashFingerprint64().hashString(identity, UTF_8).asLong();
    return owed.setKey(key).addIds(key).build();
  }

  /** For failures whose names are not known. No run can clear it. */
  public static OwedCase unknown(String name) {
    OwedCase.Builder owed = OwedCase.newBuilder().setKind(OwedCase.Kind.KIND_UNKNOWN);
    owed.getFailedBuilder().setName(name);
    return keyed(owed.setStanding(OwedCase.Standing.STANDING_RECORDED), "");
  }
}
