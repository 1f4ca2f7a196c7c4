# Apicurio Registry from Maven Central, which serves Confluent's API under /apis/ccompat/v6. It forgets everything when
# it stops. Part of ../servers.

# Later releases no longer publish an archive that runs as it is.
registry_version=2.3.1.Final
registry_jars=$home/apicurio-$registry_version

registry_default_port() { echo 18081; }

registry_install() {
    command -v java > /dev/null || apt_install default-jre-headless
    if [ -d "$registry_jars" ]; then return; fi
    command -v mvn > /dev/null || apt_install maven
    echo "servers: fetching Apicurio Registry $registry_version"
    rm -rf "$registry_jars.partial"
    mvn -B -q -f "$scripts/servers.d/pom.xml" -Dkafka.version="$kafka_version" dependency:copy \
        -Dartifact="io.apicurio:apicurio-registry-app:$registry_version:tar.gz:all" \
        -DoutputDirectory="$registry_jars.partial"
    (cd "$registry_jars.partial" && tar -xzf ./*.tar.gz && rm ./*.tar.gz)
    mv "$registry_jars.partial" "$registry_jars"
}

# Confluent's Python client, with which tests write and read messages independently of Tarn.
confluent_install() { pip_install confluent 'confluent-kafka[avro,protobuf]~=2.16'; }

registry_launch() {
    [ "$count" = 1 ] || fail "registry has only one member"
    local flags=("${settings[@]/#/-D}") tls=$dir/registry-tls
    if $secure; then
        certify >> log 2>&1
        flags+=("-Dquarkus.http.ssl-port=$((port + 6))" "-Dquarkus.http.ssl.certificate.files=$tls/server.crt")
        flags+=("-Dquarkus.http.ssl.certificate.key-files=$tls/server.key")
    fi
    launch java -Xmx256m -XX:-UsePerfData -XX:TieredStopAtLevel=1 "-Dquarkus.http.host=$(address 1)" "-Dquarkus.http.port=$port" \
        "${flags[@]}" -jar "$registry_jars/apicurio-registry-app-$registry_version-runner.jar"
}

registry_ready() { grep -q 'Listening on' "$(folder 1)/log" && listening 1; }
