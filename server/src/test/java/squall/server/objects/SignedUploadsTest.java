package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.job;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Ability;
import squall.api.Lease;
import squall.api.NewObject;
import squall.api.UploadRequest;
import squall.api.Uploader;
import squall.server.TestCluster;

/** Amazon's S3 refuses a checksum that the address does not sign, which 0.5.0's programs send. */
class SignedUploadsTest {
  private final Depot depot = new Depot(new TestCluster());

  @Test
  void aPartGetsItsAddressOnceItsChecksumIsKnown() {
    depot.setStore(Depot.URL);
    NewObject.Builder object = NewObject.newBuilder().setLabel("a").setBytes(40 << 20);
    object.putMd5(1, ByteString.copyFrom(new byte[16]));

    assertThat(urls(object)).extracting(String::isEmpty).containsExactly(true, false, true);
    assertThatThrownBy(() -> urls(object.putMd5(0, ByteString.copyFrom(new byte[32]))))
        .hasMessageContaining("not in hex");
  }

  @Test
  void anOlderWorkerStoresFilesWhereTheStoreTakesThem() {
    depot.setStore(Depot.URL);
    depot.abilities = List.of(Ability.ABILITY_FILES);
    depot.desk.submit(job("build").addOutputs("out"));

    depot.finish(depot.lease(), 0);

    assertThat(depot.objects()).hasSize(1);
  }

  @Test
  void elsewhereItGetsOnlyJobsWithoutFiles() {
    depot.bucket.refuseUnsignedMd5();
    depot.setStore(Depot.URL);
    String build = depot.desk.submit(job("build").addOutputs("out"));
    String plain = depot.desk.submit(job("plain"));

    depot.abilities = List.of(Ability.ABILITY_FILES);
    assertThat(depot.leaseAll()).extracting(Lease::getJobId).containsExactly(plain);

    depot.abilities = List.of(Ability.ABILITY_FILES, Ability.ABILITY_SIGNED_MD5);
    assertThat(depot.leaseAll()).extracting(Lease::getJobId).containsExactly(build);
  }

  @Test
  void andAnOlderClientIsToldWhyItCannotUpload() {
    depot.bucket.refuseUnsignedMd5();
    depot.setStore(Depot.URL);

    assertThatThrownBy(() -> depot.input("text"))
        .hasMessageContainingAll("INVALID_ARGUMENT", "Upgrade this client");
  }

  private List<String> urls(NewObject.Builder object) {
    UploadRequest.Builder request = UploadRequest.newBuilder().setWithMd5(true).addObjects(object);
    request.setUploader(Uploader.getDefaultInstance());
    return depot.call(ObjectsService::upload, request.build()).getDestinations(0).getUrlsList();
  }
}
