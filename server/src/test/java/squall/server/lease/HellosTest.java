package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Hello;

final class HellosTest {
  @ParameterizedTest
  @CsvSource({"1, Upgrade the worker", "2, Upgrade the worker", "99, Upgrade the servers"})
  void aWorkerOfAnotherProtocolIsToldWhatToUpgrade(int protocol, String advice) {
    Hello hello = Hello.newBuilder().setWorker("w").setSlots(1).setProtocol(protocol).build();

    assertThatThrownBy(() -> Hellos.checked(hello)).hasMessageContaining(advice);
  }
}
