package squall.core.model;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.ForReview;
import squall.core.proto.OldFinish;
import squall.core.proto.Renewals;
import squall.core.proto.Save;

/**
 * Entries of formats 1 to 8, which are only replayed. One is a format byte, a big-endian length, a
 * Commands that also holds the renewals and the checkpoints' heads, and the checkpoints' data.
 */
public final class EarlierEntries {
  public static final int LAST_FORMAT = 8;

  private static final int LAST_WITH_OLD_FINISHES = 10;
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  /** From format 9 on, after the format and the lengths of two other sections. */
  private static final int COMMANDS_LENGTH_AT = 3 * Integer.BYTES;

  private EarlierEntries() {}

  static Shipment decode(ByteString entry) {
    int end = PREFIX_BYTES + entry.substring(1, PREFIX_BYTES).asReadOnlyByteBuffer().getInt();
    Commands commands = Codecs.parse(Commands.parser(), entry.substring(PREFIX_BYTES, end));
    return new Shipment(
        new FlatLeases(renewals(commands).flip()),
        new FlatCheckpoints(checkpoints(commands).flip()),
        commands,
        end);
  }

  /** An entry of one shipment, as a release with an earlier format would have logged it. */
  public static ByteString backdate(ByteString entry, int format) {
    Shipment shipment = EntryLayout.decode(entry).shipments().getFirst();
    if (format > LAST_WITH_OLD_FINISHES) {
      return withCommands(entry, shipment, shipment.commands(), format);
    }
    Commands.Builder commands = shipment.commands().toBuilder().clearFinishes();
    shipment.commands().getFinishesList().forEach(it -> commands.addOldFinishes(backdate(it)));
    if (format > LAST_FORMAT) {
      return withCommands(entry, shipment, commands.build(), format);
    }
    FlatLeases renewals = shipment.renewals();
    for (int i = 0; i < renewals.count(); i++) {
      commands
          .getRenewalsBuilder()
          .addBatches(renewals.batch(i))
          .addIndexes(renewals.index(i))
          .addEpochs(renewals.epoch(i));
    }
    FlatCheckpoints saves = shipment.checkpoints();
    for (int i = 0; i < saves.count(); i++) {
      commands
          .addSavesBuilder()
          .setBatch(saves.batch(i))
          .setIndex(saves.index(i))
          .setEpoch(saves.epoch(i))
          .setSequence(saves.sequence(i))
          .setSize(saves.size(i))
          .setCrc32C(saves.crc32c(i));
    }
    ByteString message = commands.build().toByteString();
    ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES).put((byte) format).putInt(message.size());
    return ByteString.copyFrom(prefix.flip())
        .concat(message)
        .concat(entry.substring(shipment.dataOffset()));
  }

  private static ByteString withCommands(
      ByteString entry, Shipment shipment, Commands commands, int format) {
    int start = shipment.dataOffset() - shipment.commands().getSerializedSize();
    ByteBuffer head = ByteBuffer.wrap(entry.substring(0, start).toByteArray()).order(LITTLE_ENDIAN);
    head.putInt(0, format).putInt(COMMANDS_LENGTH_AT, commands.getSerializedSize());
    return ByteString.copyFrom(head)
        .concat(commands.toByteString())
        .concat(entry.substring(shipment.dataOffset()));
  }

  private static OldFinish.Builder backdate(Finish finish) {
    OldFinish.Builder old =
        OldFinish.newBuilder()
            .setBatch(finish.getBatch())
            .setIndex(finish.getIndex())
            .setEpoch(finish.getEpoch())
            .setHolder(finish.getHolder())
            .setInstance(finish.getInstance());
    ForReview review = finish.hasReferred() ? finish.getReferred() : finish.getPassedAgain();
    return switch (finish.getKindCase()) {
      case COMPLETED -> old.setVerdict(finish.getCompleted());
      case RELEASED -> old.setVerdict(finish.getReleased());
      case SLICED -> old.setVerdict(finish.getSliced().toBuilder().setSliced(true));
      case SETUP_FAILED -> old.setVerdict(finish.getSetupFailed());
      case SHUT_DOWN -> old.setVerdict(finish.getShutDown()).setShutDown(true);
      case TERM_TO_ALL -> old.setVerdict(finish.getTermToAll());
      case STOPPED_WORKER -> old.setVerdict(finish.getStoppedWorker());
      case TROUBLED ->
          old.setVerdict(finish.getTroubled().getReport())
              .setExited(finish.getTroubled().getExited());
      case REFERRED, PASSED_AGAIN ->
          old.setVerdict(review.getReport()).setForReview(review.getResult());
      case ERASED -> old.setVerdict(finish.getErased()).setErased(true);
      case UNDELIVERED -> old.setVerdict(finish.getUndelivered()).setUndelivered(true);
      case PROVISIONAL -> old.setVerdict(finish.getProvisional()).setProvisional(true);
      case LAST_WORDS -> old.setVerdict(finish.getLastWords()).setCancelled(true);
      case FAILED_UNHEARD -> old.setVerdict(finish.getFailedUnheard()).setFailedUnheard(true);
      case NO_ROOM, MOVED, OUTGREW, OWED, OUTLIVED, KIND_NOT_SET ->
          throw new IllegalArgumentException("No earlier format has " + finish.getKindCase());
    };
  }

  static ByteBuffer renewals(Commands commands) {
    Renewals all = commands.getRenewals();
    ByteBuffer flat = allocate(all.getBatchesCount() * FlatLeases.BYTES);
    for (int i = 0; i < all.getBatchesCount(); i++) {
      FlatLeases.put(flat, all.getBatches(i), all.getIndexes(i), all.getEpochs(i));
    }
    return flat;
  }

  static ByteBuffer checkpoints(Commands commands) {
    ByteBuffer flat = allocate(commands.getSavesCount() * FlatCheckpoints.HEAD_BYTES);
    for (Save save : commands.getSavesList()) {
      FlatLeases.put(flat, save.getBatch(), save.getIndex(), save.getEpoch());
      FlatCheckpoints.putRest(
          flat, save.getSequence(), save.getSize(), save.getCrc32C(), false, false);
    }
    return flat;
  }

  private static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes).order(LITTLE_ENDIAN);
  }
}
