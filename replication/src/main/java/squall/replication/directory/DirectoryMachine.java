package squall.replication.directory;

import static squall.replication.directory.Refusal.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import squall.replication.Keyspace;
import squall.replication.Receipt;
import squall.replication.ReplicatedStateMachine;
import squall.replication.store.StoreKeys;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.DirectoryOutcome;

/**
 * The directory group's state: one document, which starts empty and takes the founding directory
 * from its first change. Each new version is passed to the server around it.
 */
public final class DirectoryMachine implements ReplicatedStateMachine {
  private static final byte[] KEY = StoreKeys.directoryKey();
  private static final int MAX_BYTES = 1 << 20;
  private static final String FOREIGN = "This is no request for the cluster's directory.";

  private final Keyspace state;
  private final Consumer<Directory> publish;
  private Directory directory;
  private boolean didWork;

  public DirectoryMachine(Keyspace state, Consumer<Directory> publish) {
    this.state = state;
    this.publish = publish;
    byte[] saved = state.get(KEY);
    directory =
        parse(Directory.parser(), saved == null ? ByteString.EMPTY : ByteString.copyFrom(saved));
    publish.accept(directory);
  }

  static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the directory group holds what it cannot parse", e);
    }
  }

  @Override
  public List<ByteString> apply(long index, ByteString command, boolean wantsAnswer) {
    DirectoryOutcome.Builder outcome = DirectoryOutcome.newBuilder();
    didWork = looksLikeWork(command);
    try {
      directory = change(request(DirectoryChange.parser(), command));
      publish.accept(directory);
    } catch (Refusal refusal) {
      outcome.setRefusal(String.valueOf(refusal.getMessage()));
    }
    return List.of(outcome.setVersion(directory.getVersion()).build().toByteString());
  }

  @Override
  public boolean didWork() {
    return didWork;
  }

  @Override
  public boolean looksLikeWork(ByteString command) {
    try {
      return !Versions.isUpkeep(request(DirectoryChange.parser(), command));
    } catch (Refusal _) {
      return true;
    }
  }

  /** The query is a directory with only a version. The answer is empty unless this one is newer. */
  @Override
  public void query(ByteString query, Consumer<ByteString> answer) {
    try {
      boolean newer = directory.getVersion() > request(Directory.parser(), query).getVersion();
      answer.accept(newer ? directory.toByteString() : ByteString.EMPTY);
    } catch (Refusal _) {
      answer.accept(ByteString.EMPTY);
    }
  }

  @Override
  public boolean wantsSave() {
    return false;
  }

  @Override
  public void save(long releaseThrough) {
    state.put(KEY, directory.toByteArray());
  }

  @Override
  public void lead(Leadership leadership) {}

  @Override
  public void follow() {}

  /**
   * A committed entry is applied at every start, so one that halted a server would do so for good.
   */
  private static <T> T request(Parser<T> parser, ByteString bytes) throws Refusal {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      throw new Refusal(FOREIGN);
    }
  }

  private Directory change(DirectoryChange change) throws Refusal {
    // The sender's cache is ahead only before the first change, or after a majority was lost.
    boolean adopts = change.getKnown().getVersion() > directory.getVersion();
    Directory base = adopts ? change.getKnown() : directory;
    Directory.Builder next = Versions.next(base, change);
    Optional<Receipt> earlier = Receipts.find(base, change.getReceipt().getKey());
    if (earlier.isPresent()) {
      require(
          earlier.get().digest() == change.getReceipt().getDigest(),
          "This key was used before, for something else. Choose a new key.");
      return base;
    }
    switch (change.getChangeCase()) {
      case SETTING -> set(next, change.getSetting());
      case ADD -> Listings.add(next, change.getAdd());
      case REISSUE -> Listings.reissue(next, change.getReissue());
      case LEAVE -> Listings.leave(next, change.getLeave());
      case JOIN -> Listings.join(next, change.getJoin());
      case CHANGE_NOT_SET -> throw new Refusal(FOREIGN);
      case PLAN -> {
        require(change.getKnown().getVersion() == base.getVersion(), "The plan is out of date.");
        Listings.plan(next, change.getPlan());
        next.clearPlacements().addAllPlacements(change.getPlan().getPlacementsList());
        next.setVersion(next.getVersion() + change.getPlan().getVersionsSkipped());
      }
    }
    Directory changed = next.build();
    require(
        changed.getSerializedSize() <= Math.max(MAX_BYTES, directory.getSerializedSize()),
        "The cluster's settings would be over their limit of " + MAX_BYTES + " bytes.");
    return Receipts.keep(changed, change);
  }

  private static void set(Directory.Builder next, DirectoryChange.Setting setting) throws Refusal {
    ByteString expected = setting.hasExpected() ? setting.getExpected() : null;
    require(
        Objects.equals(next.getSettingsMap().get(setting.getKey()), expected),
        "The setting " + setting.getKey() + " has changed meanwhile.");
    if (setting.hasValue()) {
      next.putSettings(setting.getKey(), setting.getValue());
    } else {
      next.removeSettings(setting.getKey());
    }
  }
}
