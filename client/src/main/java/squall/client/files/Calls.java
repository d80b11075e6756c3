package squall.client.files;

import io.grpc.MethodDescriptor;

/** Makes calls to any server. One that fails throws a {@link squall.client.SquallException}. */
public interface Calls {
  <Q, R> R call(MethodDescriptor<Q, R> method, Q request);
}
