<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-messages</artifactId><version>0.6.0</version></parent>
  <artifactId>squall-rig-messages</artifactId>
  <description>Generated from rig/src/main/protobuf.</description>

  <properties><owner>rig</owner></properties>

  <dependencies>
    <dependency><groupId>squall</groupId><artifactId>squall-api-messages</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../../api/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
