package squall.client.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.api.DownloadReply;
import squall.api.DownloadRequest;
import squall.api.ObjectsGrpc;

/**
 * Where one download has read its objects from. While a store is moved, an address may lead to one
 * that has since been removed, or to a copy that is not whole. So damage is final only once the
 * servers, having seen every store, name the same place again.
 */
final class Sources {
  private final Calls calls;
  private final DownloadRequest asker;
  private final Map<String, String> places = new HashMap<>();

  Sources(Calls calls, DownloadRequest asker) {
    this.calls = calls;
    this.asker = asker;
  }

  DownloadReply find(List<String> names) {
    DownloadReply reply = ask(names, false);
    for (int i = 0; i < names.size(); i++) {
      places.put(names.get(i), place(reply.getUrls(i)));
    }
    return reply;
  }

  /** Those of some damaged objects that are now to be read elsewhere. It may wait for a store. */
  List<String> moved(List<String> names, Transfer transfer) throws IOException {
    List<String> moved = new ArrayList<>();
    if (!names.isEmpty()) {
      transfer.persist(
          () -> {
            DownloadReply reply = ask(names, true);
            for (int i = 0; i < names.size(); i++) {
              if (!place(reply.getUrls(i)).equals(places.get(names.get(i)))) {
                moved.add(names.get(i));
              }
            }
          });
    }
    return moved;
  }

  private DownloadReply ask(List<String> names, boolean afterDamage) {
    return calls.call(
        ObjectsGrpc.getDownloadMethod(),
        asker.toBuilder().addAllNames(names).setAfterDamage(afterDamage).build());
  }

  /** An address without its signature. */
  private static String place(String url) {
    return url.replaceFirst("\\?.*", "");
  }
}
