package squall.cli.exports;

import com.fasterxml.jackson.core.io.SerializedString;
import com.google.common.collect.Maps;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What reading needs to know of each type of message, worked out once. Any thread may use it. */
final class JsonFields {
  /** Its fields are in the order in which they are printed. */
  record Type(List<Field> inOrder, Map<String, Field> byName) {}

  /**
   * One field of a type.
   *
   * @param blank the value that is as good as none, if it has one
   */
  record Field(
      FieldDescriptor descriptor,
      SerializedString name,
      boolean isWanted,
      @Nullable Object blank,
      Map<String, EnumValueDescriptor> constants) {}

  private final Predicate<FieldDescriptor> wanted;
  private final Map<Descriptor, Type> types = new ConcurrentHashMap<>();

  JsonFields(Predicate<FieldDescriptor> wanted) {
    this.wanted = wanted;
  }

  Type of(Descriptor type) {
    Type known = types.get(type);
    return known != null ? known : types.computeIfAbsent(type, this::describe);
  }

  private Type describe(Descriptor type) {
    List<Field> fields = type.getFields().stream().map(this::describe).toList();
    return new Type(fields, Maps.uniqueIndex(fields, field -> field.name.getValue()));
  }

  private Field describe(FieldDescriptor field) {
    return new Field(
        field,
        new SerializedString(field.getJsonName()),
        wanted.test(field),
        field.isRepeated() || field.hasPresence() ? null : field.getDefaultValue(),
        field.getJavaType() == FieldDescriptor.JavaType.ENUM
            ? Maps.uniqueIndex(field.getEnumType().getValues(), EnumValueDescriptor::getName)
            : Map.of());
  }
}
