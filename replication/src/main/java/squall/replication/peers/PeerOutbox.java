package squall.replication.peers;

import java.util.LinkedHashMap;
import java.util.Map;
import squall.platform.Loop;
import squall.platform.Network;
import squall.platform.Network.Traffic;
import squall.replication.wire.Envelope;
import squall.replication.wire.Frame;
import squall.replication.wire.Listing;

/** Gathers what one loop sends while it works through its tasks, into a frame for each stream. */
public final class PeerOutbox {
  /** Gathering more would only hold up what is already there. */
  private static final int FRAME_BYTES = 256 << 10;

  private record Stream(String server, Traffic traffic) {}

  private static final class Draft {
    final Frame.Builder frame = Frame.newBuilder();
    long bytes;
  }

  private final Loop loop;
  private final Network network;
  private final Roster roster;
  private final Map<Stream, Draft> drafts = new LinkedHashMap<>();
  private boolean flushDue;

  public PeerOutbox(Loop loop, Network network, Roster roster) {
    this.loop = loop;
    this.network = network;
    this.roster = roster;
  }

  public void send(String server, Traffic traffic, Envelope envelope) {
    Stream stream = new Stream(server, traffic);
    Draft draft = drafts.computeIfAbsent(stream, _ -> new Draft());
    draft.frame.addEnvelopes(envelope);
    draft.bytes += envelope.getSerializedSize();
    if (draft.bytes >= FRAME_BYTES) {
      drafts.remove(stream);
      post(stream, draft);
    } else if (!flushDue) {
      flushDue = true;
      loop.execute(this::flush);
    }
  }

  /** Sends what has gathered, without waiting for the loop's other tasks. */
  public void flush() {
    flushDue = false;
    drafts.forEach(this::post);
    drafts.clear();
  }

  private void post(Stream stream, Draft draft) {
    Listing listing = roster.listing(stream.server());
    if (listing != null) {
      Frame frame = roster.sign(draft.frame).build();
      network.send(listing.getPeerAddress(), stream.traffic(), frame);
    }
  }
}
