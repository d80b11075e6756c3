<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-parent</artifactId><version>0.6.0</version></parent>
  <artifactId>squall-messages</artifactId>
  <packaging>pom</packaging>
  <description>
    The Java code that protoc generates from each module's src/main/protobuf. It is several times as long as the
    code that people write, so it has modules of its own, which are compiled again only when a .proto file changes.
  </description>

  <modules>
    <module>api</module>
    <module>core</module>
    <module>replication</module>
    <module>server</module>
    <module>rig</module>
  </modules>

  <dependencies>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <groupId>io.github.ascopes</groupId>
          <artifactId>protobuf-maven-plugin</artifactId>
          <version>3.10.3</version>
          <configuration>
            <protocVersion>${protobuf.version}</protocVersion>
            <sourceDirectories><sourceDirectory>${project.basedir}/../../${owner}/src/main/protobuf</sourceDirectory></sourceDirectories>
          </configuration>
          <executions><execution><goals><goal>generate</goal></goals></execution></executions>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
