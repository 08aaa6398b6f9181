<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.australis</groupId>
    <artifactId>australis</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>australis-runtime</artifactId>
  <description>The real event loop, sockets and files.</description>
  <dependencies>
    <dependency>
      <groupId>org.australis</groupId>
      <artifactId>australis-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler-proxy</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
  </dependencies>
</project>
