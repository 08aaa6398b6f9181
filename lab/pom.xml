<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.australis</groupId>
    <artifactId>australis</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>australis-lab</artifactId>
  <description>Cluster launcher, WAN emulator, load generator and checkers.</description>
  <dependencies>
    <dependency>
      <groupId>org.australis</groupId>
      <artifactId>australis-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.australis</groupId>
      <artifactId>australis-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-socks</artifactId>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
