package squall.platform.real;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the accepted connections that have yet to prove the secret, since each takes an open file.
 * The oldest of the address that has most makes way: refusing the newest would lock out real peers.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Strangers extends ChannelInboundHandlerAdapter {
  static final int LIMIT = 128;

  /**
   * Connections are closed on other threads, and none is accepted while this many wait for that.
   */
  static final int CLOSING_LIMIT = 32;

  private final SetMultimap<InetAddress, Channel> waiting = LinkedHashMultimap.create();
  private final Set<Channel> closing = new HashSet<>();
  private boolean heldBack;

  /** The listener has accepted a connection. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    SocketChannel channel = (SocketChannel) accepted;
    Channel listener = context.channel();
    admit(channel, listener);
    context.fireChannelRead(channel);
    channel.closeFuture().addListener(_ -> closed(channel, listener));
  }

  synchronized void proven(Channel channel) {
    waiting.values().remove(channel);
  }

  private synchronized void admit(SocketChannel channel, Channel listener) {
    if (waiting.size() >= LIMIT) {
      Channel oldest =
          Collections.max(waiting.asMap().values(), Comparator.comparingInt(Collection::size))
              .iterator()
              .next();
      waiting.values().remove(oldest);
      closing.add(oldest);
      oldest.close();
    }
    waiting.put(channel.remoteAddress().getAddress(), channel);
    if (closing.size() >= CLOSING_LIMIT) {
      heldBack = true;
      listener.config().setAutoRead(false);
    }
  }

  private synchronized void closed(Channel channel, Channel listener) {
    waiting.values().remove(channel);
    closing.remove(channel);
    if (heldBack && closing.size() < CLOSING_LIMIT) {
      heldBack = false;
      listener.config().setAutoRead(true);
    }
  }
}
