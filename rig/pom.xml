<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>squall-rig</artifactId>
  <description>Scenarios, the churn injector, the history checker and benchmarks.</description>

  <dependencies>
    <dependency><groupId>squall</groupId><artifactId>squall-worker</artifactId></dependency>
  </dependencies>
</project>
