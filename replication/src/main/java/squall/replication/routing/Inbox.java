package squall.replication.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Loop;
import squall.platform.Network;
import squall.replication.peers.Gossip;
import squall.replication.peers.Roster;
import squall.replication.wire.Frame;
import squall.replication.wire.Listing;
import squall.replication.wire.Probe;

/**
 * Sorts frames onto the loops that want them, on the network's threads. What waits there is bounded
 * by the senders' windows.
 */
public final class Inbox implements Network.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);

  private final Loop control;
  private final Roster roster;
  private final Gossip gossip;
  private final ReplicaGroups groups;
  private final Services services;
  private final Map<String, String> namesByAddress = new ConcurrentHashMap<>();

  /** By a sender's address: the listed one that its pulses have shown it to be a spelling of. */
  private final Map<String, String> spellings = new ConcurrentHashMap<>();

  public Inbox(
      Loop control, Roster roster, Gossip gossip, ReplicaGroups groups, Services services) {
    this.control = control;
    this.roster = roster;
    this.gossip = gossip;
    this.groups = groups;
    this.services = services;
  }

  @Override
  public void receive(String address, ByteString message) {
    Frame frame;
    try {
      frame = parse(message);
    } catch (IOException e) {
      LOG.warn("Dropping a message from {} that cannot be parsed: {}", address, e.toString());
      return;
    }
    String from = frame.getFrom();
    Listing listing = roster.listing(from);
    if (isAt(listing, address) && !frame.hasProbe()) {
      roster.silences().heard(from, control.nowMs());
    }
    if (frame.hasPulse()) {
      if (roster.fromNamesake(address, frame)) {
        namesByAddress.remove(address);
      } else {
        namesByAddress.put(address, from);
        if (listing != null) {
          spellings.put(address, listing.getPeerAddress());
        }
      }
      control.execute(() -> gossip.receive(address, frame));
    } else if (isAt(listing, address)
        && roster.admitted(from)
        && !roster.lost(roster.self())
        && roster.fits(frame)) {
      Probe probe = frame.getProbe();
      if (probe.getEcho()) {
        control.execute(() -> gossip.receiveEcho(from, probe));
      } else if (frame.hasProbe()) {
        groups.anyLoop(probe.getSentAtMs()).execute(() -> gossip.echo(from, probe));
      } else {
        groups.receive(from, frame.getEnvelopesList());
        services.receive(from, frame.getEnvelopesList());
      }
    }
  }

  /** A removed server may still send under a name that another has now. */
  private boolean isAt(@Nullable Listing listing, String address) {
    return listing != null
        && (listing.getPeerAddress().equals(address)
            || listing.getPeerAddress().equals(spellings.get(address)));
  }

  @Override
  public void disconnected(String address) {
    String name = namesByAddress.remove(address);
    if (name != null) {
      // By way of the control loop, so that it comes after the server's last pulse.
      control.execute(
          () -> {
            gossip.disconnected(name);
            groups.disconnected(name);
            services.disconnected(name);
          });
    }
  }

  /** Commands and answers are slices of the message, not copies. */
  private static Frame parse(ByteString message) throws IOException {
    CodedInputStream input = message.newCodedInput();
    input.enableAliasing(true);
    return Frame.parseFrom(input);
  }
}
