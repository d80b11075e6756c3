package squall.platform.real;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;

/**
 * Keeps links between servers off BBR, which some hosts use by default. Every ten seconds it sends
 * next to nothing for 200 ms, to measure the round trip, and every commit on that link waits.
 */
final class CongestionControl {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int NAME_BYTES = 16;
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);

  private CongestionControl() {}

  /** Before the socket connects. Linux lets anyone choose Reno, but not always CUBIC. */
  static void choose(Channel socket) {
    for (String name : new String[] {"cubic", "reno"}) {
      try {
        socket
            .config()
            .setOption(OPTION, ByteBuffer.allocate(NAME_BYTES).put(0, name.getBytes(US_ASCII)));
        return;
      } catch (ChannelException _) {
        // The host's own choice still works.
      }
    }
  }
}
