<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-messages</artifactId><version>0.6.0</version></parent>
  <artifactId>squall-server-messages</artifactId>
  <description>Generated from server/src/main/protobuf.</description>

  <properties><owner>server</owner></properties>

  <dependencies>
    <dependency><groupId>squall</groupId><artifactId>squall-core-messages</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../../api/src/main/protobuf</importPath>
            <importPath>${project.basedir}/../../core/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
