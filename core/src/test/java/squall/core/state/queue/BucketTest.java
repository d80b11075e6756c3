package squall.core.state.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.core.proto.Placement;

class BucketTest {
  private static final Map<Class<?>, List<?>> SCALARS =
      Map.of(
          int.class,
          List.of(0, 1),
          boolean.class,
          List.of(false, true),
          String.class,
          List.of("", "a"));

  /** A job in another kind's bucket would be counted in one lane, and taken from another. */
  @Test
  void theOrderTellsApartAllKindsThatOneSweepCanHave() {
    Bucket.Kind plain = new Bucket.Kind(0, false, false, 1, 0);
    List<Bucket.Kind> kinds =
        List.of(
            plain,
            new Bucket.Kind(1, false, false, 1, 0),
            new Bucket.Kind(0, true, false, 1, 0),
            new Bucket.Kind(0, false, true, 1, 0),
            new Bucket.Kind(0, false, false, 2, 0),
            new Bucket.Kind(0, false, false, 1, 1),
            plain.withAwaiting(true),
            plain.withStoredCheckpoint(true),
            plain.withPlacement(Placement.getDefaultInstance()),
            plain.withPlacement(Placement.newBuilder().addNotOn("w").build()));

    var sorted = new TreeSet<>(Bucket.Kind.ORDER);
    sorted.addAll(kinds);

    assertThat(sorted).hasSameSizeAs(kinds);
  }

  /** It finds the fields by itself, so it holds a new one to this too. */
  @Test
  void theOrderAndTheEncodingOfKindsAgreeWithTheirEqualityInEveryField() throws Exception {
    RecordComponent[] fields = Bucket.Kind.class.getRecordComponents();
    var constructor =
        Bucket.Kind.class.getConstructor(
            Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
    Set<Bucket.Kind> kinds = new LinkedHashSet<>();
    for (int i = 0; i < fields.length; i++) {
      for (Object value : values(fields[i].getType())) {
        Object[] arguments = Stream.of(fields).map(it -> values(it.getType()).getFirst()).toArray();
        arguments[i] = value;
        kinds.add(constructor.newInstance(arguments));
      }
    }

    var sorted = new TreeSet<>(Bucket.Kind.ORDER);
    sorted.addAll(kinds);

    assertThat(List.copyOf(sorted)).containsExactlyInAnyOrderElementsOf(kinds);
    assertThat(kinds)
        .allSatisfy(kind -> assertThat(Bucket.Kind.decode(kind.encode().build())).isEqualTo(kind));
  }

  /** The usual one comes first. Each of a message's others has one field set. */
  private static List<?> values(Class<?> type) {
    if (!Message.class.isAssignableFrom(type)) {
      return Objects.requireNonNull(SCALARS.get(type), type::toString);
    }
    return values(Internal.getDefaultInstance(type.asSubclass(Message.class)));
  }

  private static List<Message> values(Message empty) {
    List<Message> values = new ArrayList<>(List.of(empty));
    for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
      Message.Builder one = empty.newBuilderForType();
      Object value =
          switch (field.getJavaType()) {
            case INT -> 1;
            case LONG -> 1L;
            case BOOLEAN -> true;
            case STRING -> "a";
            case MESSAGE -> values(one.newBuilderForField(field).build()).getLast();
            default -> throw new AssertionError("Give a value for " + field);
          };
      values.add(
          (field.isRepeated() ? one.addRepeatedField(field, value) : one.setField(field, value))
              .build());
    }
    return values;
  }
}
