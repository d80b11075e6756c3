package squall.server.store.buckets;

import static java.util.Arrays.copyOfRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;

/** What every real bucket does. */
abstract class BucketContract {
  static final int PART = 5 << 20;
  static final byte[] NO_MD5 = {};

  abstract Bucket bucket();

  /** Does what a holder of the address does, and gives the ETag. */
  abstract String put(String address, long offset, byte[] data) throws Exception;

  abstract byte[] get(String address) throws Exception;

  static List<Item> all(Bucket.Listing listing) throws IOException {
    List<Item> items = new ArrayList<>();
    try (listing) {
      while (items.addAll(listing.next())) {}
    }
    return items;
  }

  @Test
  void anObjectGoesUpInPartsAndComesDownWhole() throws Exception {
    Bucket bucket = bucket();
    byte[] data = new byte[PART + 7];
    new Random(1).nextBytes(data);
    String id = bucket.begin("parts/a", data.length);
    String second =
        put(
            bucket.uploadAddress("parts/a", id, 2, 7, NO_MD5),
            PART,
            copyOfRange(data, PART, data.length));
    String first =
        put(bucket.uploadAddress("parts/a", id, 1, PART, NO_MD5), 0, copyOfRange(data, 0, PART));
    bucket.finish("parts/a", id, List.of(first, second));
    bucket.finish("parts/a", id, List.of(first, second));

    assertThat(get(bucket.downloadAddress("parts/a", "wave form.vcd"))).isEqualTo(data);
    assertThat(bucket.read("parts/a", PART, 100)).isEqualTo(copyOfRange(data, PART, data.length));
    assertThat(bucket.read("parts/a", 2L * PART, 100)).isEmpty();
    assertThat(all(bucket.listUnfinished("parts/"))).isEmpty();
  }

  @Test
  void anUploadThatNeverArrivedCannotBeFinished() throws Exception {
    Bucket bucket = bucket();
    String id = bucket.begin("never/a", 2L * PART);
    assertThatThrownBy(() -> bucket.finish("never/a", id, List.of("\"1\"", "\"2\"")))
        .isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> bucket.stat("never/a")).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> bucket.read("never/a", 0, 1)).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void aListingGoesOnWhileItsItemsAreDeleted() throws Exception {
    Bucket bucket = bucket();
    for (int i = 0; i < 1_050; i++) {
      put(bucket.uploadAddress("many/b/" + i + "-1-files", "", 1, 1, NO_MD5), 0, new byte[1]);
    }
    put(bucket.uploadAddress("many-more/a", "", 1, 0, NO_MD5), 0, new byte[0]);
    assertThat(all(bucket.list("many/b/10-")))
        .extracting(Item::name)
        .containsExactly("many/b/10-1-files");

    int deleted = 0;
    try (Bucket.Listing listing = bucket.list("many/")) {
      for (var page = listing.next(); !page.isEmpty(); page = listing.next()) {
        bucket.delete(page);
        bucket.delete(page.subList(0, 1));
        deleted += page.size();
      }
    }
    assertThat(deleted).isEqualTo(1_050);
    assertThat(all(bucket.list("many/"))).isEmpty();
    assertThat(bucket.stat("many-more/a").bytes()).isZero();
  }
}
