package trial;

import io.microraft.MembershipChangeMode;
import io.microraft.model.message.*;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.rocksdb.*;

/** 3 GB of RocksDB state reaches a learner under load. Arguments: data folder, seed|hold|cut|backfill. */
public final class Big extends Node {
  static final Options OPTIONS = new Options().setCreateIfMissing(true).setCompressionType(CompressionType.NO_COMPRESSION);
  static final WriteOptions NO_WAL = new WriteOptions().setDisableWAL(true);
  final Path dir;
  RocksDB db;
  boolean copying;
  volatile long copiedBytes, copyNanos, longestCheckpoint;

  Big(Group g, int id, Path dir) { super(g, id, new Disk()); this.dir = dir; }
  static byte[] key(int space, long n) { return ByteBuffer.allocate(9).put((byte) space).putLong(n).array(); }
  static <T> T unchecked(Callable<T> c) { try { return c.call(); } catch (Exception e) { throw new IllegalStateException(e); } }

  @Override public Object runOperation(long index, Object op) {
    unchecked(() -> { if (db != null) db.put(NO_WAL, key(1, index), (byte[]) op); return null; });
    return super.runOperation(index, op);
  }
  @Override public void takeSnapshot(long index, Consumer<Object> chunks) {
    long t = System.nanoTime();
    Path to = dir.resolve("checkpoint" + index);
    unchecked(() -> { try (Checkpoint c = Checkpoint.create(db)) { c.createCheckpoint(to.toString()); } return null; });
    longestCheckpoint = Math.max(longestCheckpoint, System.nanoTime() - t);
    chunks.accept(to);
  }
  /** Holds the request that carries the handle until the files are here, and drops other offers meanwhile. */
  @Override void receive(RaftMessage m, long committed) {
    if (!(m instanceof InstallSnapshotRequest s)) { super.receive(m, committed); return; }
    if (copying) return;
    if (s.getSnapshotChunk() == null || s.getSnapshotIndex() <= applied) { super.receive(m, committed); return; }
    copying = true;
    if (db != null) db.close();
    db = null;
    Thread.ofPlatform().start(() -> {
      unchecked(() -> copy((Path) s.getSnapshotChunk().getOperation(), dir.resolve("db")));
      execute(() -> { copying = false; super.receive(m, committed); });
    });
  }
  /** A full copy at 200 MiB/s, each file synced. */
  private Object copy(Path from, Path to) throws Exception {
    Files.createDirectories(to);
    try (var old = Files.list(to)) { for (Path p : old.toList()) Files.delete(p); }
    long t = System.nanoTime(), bytes = 0;
    try (var files = Files.list(from)) {
      for (Path p : files.toList()) {
        try (var in = FileChannel.open(p);
            var out = FileChannel.open(to.resolve(p.getFileName()), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
          for (long at = 0, n; (n = in.transferTo(at, 1 << 20, out)) > 0; at += n) {
            bytes += n;
            Group.sleep(Math.max(0, bytes * 1000 / (200 << 20) - (System.nanoTime() - t) / 1_000_000));
          }
          out.force(true);
        }
      }
    }
    copiedBytes = bytes;
    copyNanos = System.nanoTime() - t;
    return null;
  }
  @Override public void installSnapshot(long index, List<Object> chunks) {
    db = unchecked(() -> RocksDB.open(OPTIONS, dir.resolve("db").toString()));
    super.installSnapshot(index, chunks);
  }
  long checksum() {
    CRC32C crc = new CRC32C();
    try (RocksIterator i = db.newIterator()) { for (i.seekToFirst(); i.isValid(); i.next()) { crc.update(i.key()); crc.update(i.value()); } }
    return crc.getValue();
  }

  static void seed(Path dir) throws Exception {
    Files.createDirectories(dir);
    try (RocksDB db = RocksDB.open(OPTIONS, dir.toString())) {
      var random = new SplittableRandom(1);
      byte[] value = new byte[1024];
      for (long n = 0; n < 2_940_000; ) {
        String file = dir + ".sst";
        try (var w = new SstFileWriter(new EnvOptions(), OPTIONS)) {
          w.open(file);
          for (int i = 0; i < 60_000; i++) { random.nextBytes(value); w.put(key(0, n++), value); }
          w.finish();
        }
        db.ingestExternalFile(List.of(file), new IngestExternalFileOptions().setMoveFiles(true));
      }
    }
  }

  static String run(Path data, String mode) throws Exception {
    Group g = new Group();
    g.backfill = mode.equals("backfill");
    for (int i = 0; i < 3; i++) { // The founders start from hard links to one seed.
      Big n = new Big(g, i, Files.createDirectories(data.resolve(mode + i)));
      Path db = Files.createDirectories(n.dir.resolve("db"));
      try (var files = Files.list(data.resolve("seed"))) {
        for (Path p : files.toList()) {
          if (p.toString().endsWith(".sst")) Files.createLink(db.resolve(p.getFileName()), p); else Files.copy(p, db.resolve(p.getFileName()));
        }
      }
      n.db = RocksDB.open(OPTIONS, db.toString());
      g.start(n);
    }
    Big leader = (Big) g.awaitLeader();
    Future<?> load = g.load(4096);
    Group.sleep(3000);
    leader.raft.takeSnapshot().join();
    leader.execute(() -> leader.disk.log.headMap(100L).clear()); // The seed is not in the log.
    Future<?> cuts = g.timer.scheduleAtFixedRate(() -> { if (!mode.equals("hold")) leader.raft.takeSnapshot(); }, 5, 5, TimeUnit.SECONDS);
    Big learner = (Big) g.start(new Big(g, 3, data.resolve(mode + 3)));
    leader.raft.changeMembership(learner.id, MembershipChangeMode.ADD_LEARNER, 0).join();
    String time = g.catchUp(learner, 60);
    load.cancel(false);
    cuts.cancel(false);
    Group.sleep(1500);
    return "caught up %s, installs=%d last copy %.2f GB in %.1f s, longest checkpoint %d ms, %s, same contents=%s".formatted(time,
        learner.installs, learner.copiedBytes / 1e9, learner.copyNanos / 1e9, leader.longestCheckpoint / 1_000_000, g.stats(),
        time.startsWith("NOT") ? "n/a" : learner.checksum() == leader.checksum());
  }

  public static void main(String[] a) {
    try {
      if (a[1].equals("seed")) seed(Path.of(a[0], "seed")); else System.out.println("big " + a[1] + ": " + run(Path.of(a[0]), a[1]));
    } catch (Throwable t) { t.printStackTrace(); }
    System.out.flush();
    Runtime.getRuntime().halt(0);
  }
}
