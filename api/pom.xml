<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-parent</artifactId><version>0.6.0</version></parent>
  <artifactId>squall-api</artifactId>
  <description>The public protocol.</description>

  <properties><maven.compiler.release>17</maven.compiler.release></properties>

  <dependencies>
    <dependency><groupId>squall</groupId><artifactId>squall-api-messages</artifactId></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-protobuf</artifactId></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-stub</artifactId></dependency>
  </dependencies>
</project>
