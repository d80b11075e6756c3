package squall.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ColumnsTest {
  private static final Map<String, String> ROW = Map.of("test", "boot", "odd", "{test}");

  @Test
  void replacesOnlyTheIndexAndColumns() {
    assertThat(Columns.fill("{index}-{Test} {print $1} ${TEST} {} }{", 7, ROW))
        .isEqualTo("7-boot {print $1} ${TEST} {} }{");
    assertThat(Columns.fill("{\"t\": \"{test}\"} {{index}}", 7, ROW))
        .isEqualTo("{\"t\": \"boot\"} {7}");
  }

  @Test
  void leavesBracesInsideValuesAlone() {
    assertThat(Columns.fill("{odd}", 1, ROW)).isEqualTo("{test}");
  }

  @Test
  void refusesColumnsThatWouldShareAVariable() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Columns.check(List.of("Test name", "test_name")))
        .withMessageContaining("SQUALL_PARAM_TEST_NAME");
  }

  @Test
  void refusesAColumnThatWouldHideTheIndex() {
    assertThatIllegalArgumentException().isThrownBy(() -> Columns.check(List.of("index")));
  }

  @Test
  void refusesColumnsThatDifferOnlyInLetterCase() {
    for (List<String> columns : List.of(List.of("\u0130", "i"), List.of("\u212a", "k"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Columns.check(columns))
          .withMessageContaining("letter case");
    }
  }

  @Test
  void foldingAgreesWithComparingInAnyCase() {
    for (int letter = 0; letter <= Character.MAX_CODE_POINT; letter++) {
      String name = Character.toString(letter);
      assertThat(Columns.fold(name).equalsIgnoreCase(name)).isTrue();
    }
  }
}
