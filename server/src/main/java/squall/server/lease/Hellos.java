package squall.server.lease;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.common.base.Utf8;
import squall.api.CountedThings;
import squall.api.Hello;
import squall.api.LeaseRequest;
import squall.api.Limits;
import squall.api.Prices;
import squall.server.jobs.input.Checks;

/** Checks how a worker describes itself. */
final class Hellos {
  /** Its name, labels and secrets' names together. */
  private static final int MAX_BYTES = 16 << 10;

  private Hellos() {}

  static Hello of(LeaseRequest request) {
    return checked(
        Hello.newBuilder()
            .setProtocol(Limits.WORK_PROTOCOL)
            .setWorker(request.getWorker())
            .setSlots(request.getSlots())
            .setMemoryMib(request.getMemoryMib())
            .putAllLabels(request.getLabelsMap())
            .addAllSecrets(request.getSecretsList())
            .addAllAbilitiesValue(request.getAbilitiesValueList())
            .putAllResources(request.getResourcesMap())
            .setDedicated(request.getDedicated())
            .build());
  }

  static Hello checked(Hello hello) {
    int protocol = hello.getProtocol();
    if (protocol < Limits.OLDEST_WORK_PROTOCOL || protocol > Limits.WORK_PROTOCOL) {
      throw INVALID.because(
          "The worker speaks protocol %d, but this server speaks %d to %d. Upgrade %s."
              .formatted(
                  protocol,
                  Limits.OLDEST_WORK_PROTOCOL,
                  Limits.WORK_PROTOCOL,
                  protocol > Limits.WORK_PROTOCOL ? "the servers first" : "the worker"));
    }
    if (hello.getSlots() < 1 || hello.getSlots() > Limits.SLOTS) {
      throw INVALID.because("A worker's `slots` must be from 1 to " + Limits.SLOTS + ".");
    }
    if (hello.getMemoryMib() < 0) {
      throw INVALID.because("A worker's `memoryMib` must be below 2^31.");
    }
    Reports.requireSize("worker's name", Utf8.encodedLength(hello.getWorker()), Limits.NAME_BYTES);
    Reports.requireSize("worker's version", hello.getVersionBytes().size(), Limits.NAME_BYTES);
    Reports.requireSize("worker's description", hello.getSerializedSize(), MAX_BYTES);
    Checks.passes(() -> CountedThings.checkResources(hello.getResourcesMap(), 0));
    Checks.passes(() -> Prices.checked(hello.getPrice()));
    return hello;
  }
}
