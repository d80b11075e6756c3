package squall.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FieldCursorTest {
  @Test
  void itStepsOverFieldsOfEveryType() {
    byte[] message =
        UnknownFieldSet.newBuilder()
            .addField(1, Field.newBuilder().addVarint(-1).build())
            .addField(2, Field.newBuilder().addFixed32(-1).build())
            .addField(
                3, Field.newBuilder().addLengthDelimited(ByteString.copyFromUtf8("ab")).build())
            .addField(175, Field.newBuilder().addFixed64(-1).build())
            .build()
            .toByteArray();
    List<List<Integer>> fields = new ArrayList<>();

    for (FieldCursor at = new FieldCursor(message, 0); !at.isDone(); at.next()) {
      fields.add(List.of(at.number(), at.end() - at.body()));
    }

    assertThat(fields)
        .containsExactly(List.of(1, 10), List.of(2, 4), List.of(3, 2), List.of(175, 8));
  }
}
