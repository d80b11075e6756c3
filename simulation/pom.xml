<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>squall-simulation</artifactId>
  <description>A whole cluster on simulated time, under seeded faults.</description>

  <dependencies>
    <dependency><groupId>squall</groupId><artifactId>squall-server</artifactId></dependency>
  </dependencies>
</project>
