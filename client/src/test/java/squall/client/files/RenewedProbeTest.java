package squall.client.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import squall.client.SquallException;

class RenewedProbeTest {
  private long nowNanos;
  private int keys;
  private int signatures;
  private boolean serversAnswer = true;
  private final BooleanSupplier probe = new RenewedProbe(sign(), this::sign, () -> nowNanos);

  @Test
  void aMachineIsAdmittedAgainOnceNewKeysHaveSignedItsProbe() {
    keys++;
    assertThat(probe.getAsBoolean()).isFalse();

    nowNanos += RenewedProbe.LIFE.toNanos();

    assertThat(probe.getAsBoolean()).isTrue();
    assertThat(probe.getAsBoolean()).isTrue();
    assertThat(signatures).isEqualTo(2);
  }

  @Test
  void theLastProbeServesWhileNoServerAnswers() {
    serversAnswer = false;
    nowNanos += RenewedProbe.LIFE.toNanos();

    assertThat(probe.getAsBoolean()).isTrue();
  }

  private BooleanSupplier sign() {
    if (!serversAnswer) {
      throw new SquallException(Status.Code.UNAVAILABLE, "No server answers.");
    }
    signatures++;
    int signedWith = keys;
    return () -> keys == signedWith;
  }
}
