package squall.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;
import squall.api.Lease;
import squall.api.ServerMessage;

/** Leases as their partition serialized them. Most reach their worker without being parsed. */
public final class EncodedLeases {
  private EncodedLeases() {}

  public static List<Lease> decode(List<ByteString> leases) {
    return leases.stream().map(lease -> Codecs.parse(Lease.parser(), lease)).toList();
  }

  /** Adds leases to a message's bytes. They show in its getters only once it has been parsed. */
  public static void attach(List<ByteString> leases, ServerMessage.Builder message) {
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    leases.forEach(field::addLengthDelimited);
    message.setUnknownFields(
        UnknownFieldSet.newBuilder()
            .addField(ServerMessage.LEASES_FIELD_NUMBER, field.build())
            .build());
  }

  /** The message as its worker will read it. */
  public static ServerMessage asReceived(ServerMessage sent) {
    return Codecs.parse(ServerMessage.parser(), sent.toByteString());
  }
}
