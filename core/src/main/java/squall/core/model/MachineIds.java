package squall.core.model;

import squall.api.Hello;

/** Tells workers apart where they judge each other, since their names need not be unique. */
public final class MachineIds {
  private MachineIds() {}

  public static String of(Hello hello) {
    return of(hello.getWorker(), hello.getInstance());
  }

  public static String of(String name, long instance) {
    return name + "/" + Long.toHexString(instance);
  }

  public static String name(String id) {
    return id.substring(0, id.lastIndexOf('/'));
  }
}
