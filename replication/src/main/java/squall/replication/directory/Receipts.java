package squall.replication.directory;

import java.util.Optional;
import squall.replication.Receipt;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.KeptReceipt;

/** The receipts in a directory. */
public final class Receipts {
  private Receipts() {}

  public static Optional<Receipt> find(Directory directory, long key) {
    return directory.getReceiptsList().stream()
        .filter(kept -> kept.getKey() == key)
        .findFirst()
        .map(kept -> new Receipt(kept.getKey(), kept.getDigest()));
  }

  /** The start of a change that is to leave this receipt. */
  static DirectoryChange.Builder changeWith(Receipt receipt) {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    return receipt.key() == 0
        ? change
        : change.setReceipt(
            KeptReceipt.newBuilder().setKey(receipt.key()).setDigest(receipt.digest()));
  }

  /** Adds the receipt of a change that was made, in place of the oldest if there is no room. */
  static Directory keep(Directory directory, DirectoryChange change) {
    if (!change.hasReceipt()) {
      return directory;
    }
    Directory.Builder next = directory.toBuilder().addReceipts(change.getReceipt());
    return (next.getReceiptsCount() > Receipt.KEPT ? next.removeReceipts(0) : next).build();
  }
}
