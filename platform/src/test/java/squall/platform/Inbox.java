package squall.platform;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Records what a network delivers. */
public final class Inbox implements Network.Receiver {
  public final List<ByteString> messages = new CopyOnWriteArrayList<>();
  public final List<String> senders = new CopyOnWriteArrayList<>();
  public final List<String> disconnected = new CopyOnWriteArrayList<>();

  public static Inbox on(Platform platform) {
    Inbox inbox = new Inbox();
    platform.network().listen(inbox);
    return inbox;
  }

  @Override
  public void receive(String fromAddress, ByteString message) {
    senders.add(fromAddress);
    messages.add(message);
  }

  @Override
  public void disconnected(String fromAddress) {
    disconnected.add(fromAddress);
  }
}
