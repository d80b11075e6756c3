package squall.server.store.buckets;

import java.io.IOException;
import java.nio.file.Path;

class SeaweedTest extends S3Contract {
  @Override
  S3Service start(Path dir) throws IOException {
    return S3Service.seaweed(dir);
  }
}
