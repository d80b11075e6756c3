package squall.replication.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import squall.platform.Loop;
import squall.replication.Tuning;
import squall.replication.replica.Replica;
import squall.replication.routing.Services;
import squall.replication.wire.ShareCall;
import squall.replication.wire.ShareReply;

/** Serves this server's shares of the backups that are being read. One loop owns it. */
public final class Shares {
  static final String SERVICE = "backup";

  private static final long IDLE_MS = 60_000;
  private static final int MAX_OPEN = 8;

  /** Before compression. With one large value more, a part still fits in a stock gRPC reply. */
  private static final int PART_BYTES = 2 << 20;

  private record Kept(Share share, Loop.Timer expiry) {}

  private final Loop loop;
  private final List<Replica> partitions;
  private final int partBytes;
  private final Map<Long, Kept> shares = new LinkedHashMap<>();

  private Shares(Loop loop, List<Replica> partitions, Tuning tuning) {
    this.loop = loop;
    this.partitions = partitions;
    partBytes = Math.min(PART_BYTES, tuning.saveBytes());
  }

  public static void serve(Services services, Loop loop, List<Replica> partitions, Tuning tuning) {
    services.serve(SERVICE, loop, new Shares(loop, partitions, tuning)::handle);
  }

  private void handle(ByteString bytes, Consumer<ByteString> answer) {
    try {
      handle(ShareCall.parseFrom(bytes), reply -> answer.accept(reply.toByteString()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A peer's call about a backup cannot be parsed.", e);
    }
  }

  private void handle(ShareCall call, Consumer<ShareReply> reply) {
    long backup = call.getBackup();
    Kept kept = shares.get(backup);
    if (call.hasDrop()) {
      drop(backup);
      reply.accept(ShareReply.getDefaultInstance());
    } else if (call.hasPause()) {
      pause(backup, reply);
    } else if (kept == null) {
      reply.accept(Share.problem("has restarted, or was not asked for it for a minute"));
    } else if (call.hasTake()) {
      kept.share().take(reply);
    } else {
      kept.expiry().cancel();
      keep(backup, kept.share()).read(call.getRead(), reply);
    }
  }

  private void pause(long backup, Consumer<ShareReply> reply) {
    if (shares.values().stream().filter(kept -> kept.share().isOpen()).count() >= MAX_OPEN) {
      reply.accept(Share.problem("is giving " + MAX_OPEN + " backups already"));
    } else if (!shares.containsKey(backup)) {
      keep(backup, new Share(loop, partBytes)).pause(partitions, reply);
    }
  }

  private Share keep(long backup, Share share) {
    shares.put(backup, new Kept(share, loop.schedule(IDLE_MS, () -> drop(backup))));
    return share;
  }

  private void drop(long backup) {
    Kept kept = shares.remove(backup);
    if (kept != null) {
      kept.expiry().cancel();
      kept.share().close();
    }
  }
}
