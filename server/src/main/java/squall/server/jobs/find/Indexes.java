package squall.server.jobs.find;

import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.proto.Query;

/** The indexes of a sweep's selected jobs. */
public final class Indexes {
  private Indexes() {}

  public static CompletableFuture<RoaringBitmap> select(Finder finder, Target sweep) {
    RoaringBitmap indexes = new RoaringBitmap();
    JobWalk scan =
        new JobWalk(
            page -> Query.newBuilder().setSelect(page),
            reply -> indexes.or(Codecs.bitmap(reply.getBitmap())));
    return finder.scan(sweep, scan).thenApply(_ -> indexes);
  }
}
