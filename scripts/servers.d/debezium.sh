# Kafka Connect with Debezium's connector for PostgreSQL and Apicurio's converter for Avro, all from Maven Central.
# It starts with no connector. Give it its brokers by --set bootstrap.servers=ADDRESS. Part of ../servers.

debezium_version=3.4.3.Final
debezium_jars=$home/debezium-$debezium_version

debezium_default_port() { echo 18183; }

# Kafka's jars have Connect itself.
debezium_install() {
    kafka_install
    if [ -d "$debezium_jars" ]; then return; fi
    command -v mvn > /dev/null || apt_install maven
    echo "servers: fetching Debezium $debezium_version"
    rm -rf "$debezium_jars.partial"
    mvn -B -q -f "$scripts/servers.d/debezium.xml" -Ddebezium.version="$debezium_version" \
        -Dregistry.version="$registry_version" dependency:copy-dependencies -DoutputDirectory="$debezium_jars.partial"
    mv "$debezium_jars.partial" "$debezium_jars"
}

debezium_launch() {
    [ "$count" = 1 ] || fail "debezium has only one member"
    printf '%s\n' "listeners=http://$(endpoint 1)" offset.storage.file.filename=offsets plugin.discovery=service_load \
        {key,value}.converter=org.apache.kafka.connect.json.JsonConverter "${settings[@]}" > connect.properties
    launch "${kafka_java[@]}" -Xmx384m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -cp "$kafka_jars/*:$debezium_jars/*" \
        -Dorg.slf4j.simpleLogger.defaultLogLevel=warn \
        -Dorg.slf4j.simpleLogger.log.org.apache.kafka.connect.runtime.Connect=info \
        org.apache.kafka.connect.cli.ConnectStandalone connect.properties
}

debezium_ready() { grep -q 'Kafka Connect started' "$(folder 1)/log"; }
