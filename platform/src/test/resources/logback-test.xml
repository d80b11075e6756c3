<configuration>
  <!-- Tests attach their own appenders. -->
  <root level="WARN"/>
</configuration>
