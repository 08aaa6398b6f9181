<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.australis</groupId>
    <artifactId>australis</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>australis-client</artifactId>
  <description>Source and subscriber clients.</description>
  <dependencies>
    <dependency>
      <groupId>org.australis</groupId>
      <artifactId>australis-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.australis</groupId>
      <artifactId>australis-dataflow-exchange</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.australis</groupId>
      <artifactId>australis-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.australis</groupId>
      <artifactId>australis-transport</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
