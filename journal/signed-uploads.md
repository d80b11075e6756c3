# Uploads that Amazon's S3 accepts

## The problem

0.5.0 sent `Content-MD5` with each part, so that the store would refuse damaged bytes. The address signed only `content-length;host`. SeaweedFS and MinIO accept
that, and only SeaweedFS had been tried. Amazon answers `AccessDenied`, so no job with an output could have ended there. A review found it by reading. **Nothing
here has been run against Amazon itself.**

## What Amazon refuses

Each source was read as an excerpt from a search index. `faults/s3.py` applies the rules to every request of the servers, the worker, the command and the Python
client, in front of a real MinIO, which checks signatures, dates, checksums and the size of parts. `FakeS3` applies those that concern a client.

| Rule | Source | Squall |
|---|---|---|
| `Content-MD5` must be signed | [aws-sdk-ruby 543](https://github.com/aws/aws-sdk-ruby/issues/543), for an address; [aristidb/aws 243](https://github.com/aristidb/aws/issues/243), for a header | **Broke it** |
| So must `host` and each `x-amz-` header | [aws-sdk-java 1680](https://github.com/aws/aws-sdk-java/issues/1680), [aws-sdk-js 896](https://github.com/aws/aws-sdk-js/issues/896) | Clients send no `x-amz-` header, and the SDK signs its own |
| `Transfer-Encoding` gets 501 | [aws-sdk-go 4944](https://github.com/aws/aws-sdk-go/issues/4944), [eclipse-edc 1643](https://github.com/eclipse-edc/Connector/issues/1643) | Always sends a length |
| A PUT needs `Content-Length` | [Common request headers](https://docs.amazonaws.cn/AmazonS3/latest/API/RESTCommonRequestHeaders.html) | The same |
| At most 10,000 parts, of 5 MiB to 5 GiB but for the last | [Multipart upload limits](https://docs.aws.amazon.com/AmazonS3/latest/userguide/qfacts.html) | At most 2,048, of 16 MiB to 2.5 GiB |
| At most 1,000 keys in a delete | [DeleteObjects](https://docs.amazonaws.cn/AmazonS3/latest/API/API_DeleteObjects.html). That it needs a checksum is from memory | Pages of 1,000, with `Content-MD5` |
| An address dated ahead "is not yet valid", and a request 15 minutes off is "too skewed" | [minio 2638](https://github.com/minio/minio/issues/2638), which quotes Amazon's answer; [aws-sdk-php 612](https://github.com/aws/aws-sdk-php/issues/612) | **Dated addresses by the server's clock.** Now by [the store's](cluster-time.md) |
| Without `s3:ListBucket`, a missing object gets 403 | The SDKs' documentation of `HeadObject` and `GetObject` | The manual asks for that right |

## The options

| Option | Why it won or lost |
|---|---|
| Send no checksum, and compare the ETag | An ETag is no MD5 under every kind of encryption, and the damaged bytes would already be stored |
| Hash a whole object, then ask for all its addresses | No byte of a 64 GiB checkpoint would move until it had been read once, and it would then be read from disk again. A folder store needs no MD5 at all |
| **Each part asks for its own address, once it has been hashed** | Parts are still hashed just before they are sent. It costs one call to a server for each part. The first reply leaves an address empty where it needs a checksum, so a folder store pays nothing |

In Java, a round of up to 4 MiB is hashed before the first call. A job with a small output therefore still makes one call.

## Programs of 0.5.0

They send an unsigned checksum, and a server cannot sign what it has not been told. Refusing them for every S3 store would stop fleets that work today on MinIO.
Telling Amazon by its host name would miss other strict services. So each server tries it once: it writes the store's marker through such an address. If the store
refuses, and takes the signed form, workers without `ABILITY_SIGNED_MD5` get no jobs with files, and an older client's upload is refused with the reason.
