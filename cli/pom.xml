<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>squall</groupId><artifactId>squall-parent</artifactId><version>0.6.0</version></parent>
  <artifactId>squall-cli</artifactId>
  <description>The squall command.</description>

  <dependencies>
    <!-- First: its classes are too old for the ahead-of-time cache, and each jar before it would be opened. -->
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>squall</groupId><artifactId>squall-core</artifactId></dependency>
    <dependency><groupId>squall</groupId><artifactId>squall-server</artifactId></dependency>
    <dependency><groupId>squall</groupId><artifactId>squall-rig</artifactId></dependency>
    <dependency><groupId>squall</groupId><artifactId>squall-client</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-core</artifactId></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-jdk14</artifactId><version>2.0.20</version><scope>runtime</scope></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java-util</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-csv</artifactId><version>1.14.1</version></dependency>
    <dependency><groupId>commons-io</groupId><artifactId>commons-io</artifactId><version>2.22.0</version></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-netty</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <!-- A test that must keep up with the clock waits until the others have left the cores. -->
        <executions>
          <execution>
            <id>default-test</id>
            <configuration><excludedGroups>alone</excludedGroups></configuration>
          </execution>
          <execution>
            <id>alone</id>
            <goals><goal>test</goal></goals>
            <configuration><groups>alone</groups><forkCount>1</forkCount></configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <!-- The ahead-of-time cache is valid only for one order of jars, which lib/* would not keep. -->
            <manifest><addClasspath>true</addClasspath></manifest>
          </archive>
        </configuration>
        <executions>
          <execution>
            <!-- The same classes, without the class path that would bring the server's jars along. -->
            <id>worker</id>
            <goals><goal>jar</goal></goals>
            <configuration>
              <classifier>worker</classifier>
              <archive><manifest><addClasspath>false</addClasspath></manifest></archive>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration><includeScope>runtime</includeScope><outputDirectory>${project.build.directory}/lib</outputDirectory></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
