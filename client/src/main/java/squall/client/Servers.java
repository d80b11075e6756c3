package squall.client;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The servers, in the order in which calls try them. One that lets a call down goes to the back, so
 * a client stays with a good server and returns to a bad one last. Used only on the client's
 * thread.
 */
final class Servers {
  private final List<Server> order = new ArrayList<>();

  Servers(Channels channels, EventLoop thread, int first) {
    channels.settings().servers().forEach(url -> order.add(new Server(url, channels, thread)));
    Collections.rotate(order, -first);
    // Or all the clients of a failed server would move to the same one.
    Collections.shuffle(order.subList(1, order.size()));
  }

  int count() {
    return order.size();
  }

  /** The best server that is not {@code busy}. */
  Optional<Server> best(Predicate<Server> busy) {
    return order.stream().filter(busy.negate()).findFirst();
  }

  void demote(Server server) {
    order.remove(server);
    order.add(server);
  }

  void close() {
    order.forEach(Server::close);
  }
}
