<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.geoquilt</groupId>
    <artifactId>geoquilt</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>geoquilt-bench</artifactId>
  <description>The benchmarks and their data</description>

  <dependencies>
    <dependency>
      <groupId>org.geoquilt</groupId>
      <artifactId>geoquilt-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.geoquilt</groupId>
      <artifactId>geoquilt-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.geoquilt</groupId>
      <artifactId>geoquilt-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <groupId>org.geoquilt</groupId>
      <artifactId>geoquilt-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
