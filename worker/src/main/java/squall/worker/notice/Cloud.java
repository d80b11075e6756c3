package squall.worker.notice;

import java.net.URI;

/** The clouds whose reclaim notices a worker can watch. */
public enum Cloud {
  AWS,
  GCP,
  AZURE;

  /** Where all three serve metadata to their own machines. */
  public static final URI METADATA_ADDRESS = URI.create("http://169.254.169.254");

  NoticeSource source(URI base) {
    Metadata metadata = new Metadata(base);
    return switch (this) {
      case AWS -> new AwsNotices(metadata);
      case GCP -> new GcpNotices(metadata);
      case AZURE -> new AzureNotices(metadata);
    };
  }
}
