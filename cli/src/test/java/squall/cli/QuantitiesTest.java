package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.OffsetDateTime;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantitiesTest {
  @ParameterizedTest
  @CsvSource({
    "2031-06-01T22:00+02:00, 2031-06-02T02:30+02:00",
    "2031-03-29T22:00+01:00, 2031-03-30T03:30+02:00",
    "2031-03-30T18:00+02:00, 2031-03-31T02:30+02:00",
    "2031-10-26T01:00+02:00, 2031-10-26T02:30+02:00",
    "2031-10-26T02:45+02:00, 2031-10-26T02:30+01:00"
  })
  void aTimeOfDayIsTheNextThatTheClockShows(OffsetDateTime now, OffsetDateTime meant) {
    assertThat(Quantities.deadline("2:30", now.atZoneSameInstant(ZoneId.of("Europe/Berlin"))))
        .isEqualTo(meant.toInstant());
  }
}
