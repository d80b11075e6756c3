<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-messages</artifactId><version>0.6.0</version></parent>
  <artifactId>squall-replication-messages</artifactId>
  <description>Generated from replication/src/main/protobuf.</description>

  <properties><owner>replication</owner></properties>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
