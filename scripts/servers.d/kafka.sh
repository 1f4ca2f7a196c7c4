# Kafka from Maven Central, in KRaft mode. Without --controllers, every member is a broker and the first three are controllers too.
# Part of ../servers.

# Later releases can break a transaction apart; see docs/kafka.md.
kafka_version=${TARN_KAFKA_VERSION:-4.2.0}
kafka_jars=$home/kafka-$kafka_version
kafka_classes=$kafka_jars.jsa

kafka_default_port() { echo 19092; }

kafka_install() {
    command -v java > /dev/null || apt_install default-jre-headless
    if [ -d "$kafka_jars" ]; then return; fi
    command -v mvn > /dev/null || apt_install maven
    echo "servers: fetching Kafka $kafka_version"
    mvn -B -q -f "$scripts/servers.d/pom.xml" -Dkafka.version="$kafka_version" \
        dependency:copy-dependencies -DexcludeArtifactIds=slf4j-reload4j -DoutputDirectory="$kafka_jars.partial"
    mv "$kafka_jars.partial" "$kafka_jars"
}

# Loading and verifying classes is much of what a broker or a tool costs a test. This notes the classes that they use,
# and has Java keep those in an archive. Java ignores one that does not fit its version or the jars.
kafka_classes_install() {
    if [ -f "$kafka_classes" ]; then return; fi
    kafka_install
    echo "servers: archiving Kafka's classes"
    kind=kafka members=(1)
    parse_options --dir "$(mktemp -d)" --port 28990 --heap 256m
    trap 'end_with KILL; rm -rf "$dir"' EXIT
    export JDK_JAVA_OPTIONS="-XX:DumpLoadedClassList=$dir/%p.list"
    mkdir "$(folder 1)"
    (cd "$(folder 1)" && touch log && kafka_launch 1)
    await_ready 1
    broker=(--bootstrap-server "$(endpoint 1)" --topic words)
    kafka_tool "$(kafka_tool_class TopicCommand)" "${broker[@]}" --create
    kafka_tool "$(kafka_tool_class ConfigCommand)" "${broker[@]}" --alter --add-config retention.ms=60000
    end_with TERM
    unset JDK_JAVA_OPTIONS
    # Each list numbers its classes, and the numbers would clash.
    sed 's/ id: .*//' "$dir"/*.list | awk '!seen[$0]++' > "$dir/classes"
    java -Xshare:dump -XX:-UsePerfData -XX:SharedClassListFile="$dir/classes" \
        -XX:SharedArchiveFile="$kafka_classes.partial" -cp "$kafka_jars/*" > /dev/null
    mv "$kafka_classes.partial" "$kafka_classes"
}

# Tests use it as a client that is independent of Tarn's.
kcat_install() { command -v kcat > /dev/null || apt_install kcat; }

# Kafka 3 keeps some of its tools in another package.
kafka_tool_class() {
    local class=org.apache.kafka.tools.$1
    if grep -qF "${class//.//}.class" "$kafka_jars/kafka-tools-$kafka_version.jar"; then
        echo "$class"
    else
        echo "kafka.admin.${1##*.}"
    fi
}

# Java names its file of counters after its pid, which a JVM in another namespace may have too. So it keeps none.
kafka_java=(java -XX:-UsePerfData)
if [ -f "$kafka_classes" ]; then kafka_java+=("-XX:SharedArchiveFile=$kafka_classes" '-Xlog:cds*=off'); fi

kafka_tool() {
    "${kafka_java[@]}" -XX:TieredStopAtLevel=1 -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$kafka_jars/*${plugins:-}" "$@"
}

# shellcheck disable=SC2034
kafka_quick_settings=(
    broker.session.timeout.ms=1500 broker.heartbeat.interval.ms=250
    replica.lag.time.max.ms=1000 replica.fetch.wait.max.ms=250 replica.fetch.backoff.ms=100 controller.socket.timeout.ms=3000
)

kafka_properties() {
    local brokers=$((count - controllers)) roles='' listeners='' voters controller=''
    local replicas=$((brokers < 3 ? brokers : 3))
    local in_sync=$((replicas / 2 + 1)) first_voter=1 last_voter=$replicas
    if [ "$controllers" -gt 0 ]; then first_voter=$((brokers + 1)) last_voter=$count; fi
    if [ "$1" -le "$brokers" ]; then
        roles=broker listeners=PLAINTEXT://$(endpoint "$1")
        if $secure; then listeners+=,SASL_SSL://$(endpoint "$1" 2); fi
    fi
    if [ "$1" -ge "$first_voter" ] && [ "$1" -le "$last_voter" ]; then
        roles+=${roles:+,}controller controller=${listeners:+,}CONTROLLER://$(endpoint "$1" 1)
    fi
    voters=$(for voter in $(seq "$first_voter" "$last_voter"); do echo "$voter@$(endpoint "$voter" 1)"; done | paste -sd,)
    cat << END
process.roles=$roles
node.id=$1
controller.quorum.voters=$voters
controller.listener.names=CONTROLLER
listeners=$listeners$controller
advertised.listeners=${listeners:-$controller}
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
log.dirs=data
auto.create.topics.enable=false
num.partitions=8
default.replication.factor=$replicas
min.insync.replicas=$in_sync
offsets.topic.replication.factor=$replicas
offsets.topic.num.partitions=6
transaction.state.log.replication.factor=$replicas
transaction.state.log.min.isr=$in_sync
transaction.state.log.num.partitions=6
group.initial.rebalance.delay.ms=0
log.segment.delete.delay.ms=1000
# The default is 128 MiB in one piece, for which a broker with a small heap does not always find room as it starts.
log.cleaner.dedupe.buffer.size=16777216
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
END
    if $secure; then kafka_secure_properties; fi
    printf '%s\n' "${settings[@]}"
}

kafka_secure_properties() {
    local modules=org.apache.kafka.common.security listener=listener.name.sasl_ssl
    cat << END
ssl.keystore.type=PEM
ssl.keystore.location=$dir/kafka-tls/server.pem
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
$listener.plain.sasl.jaas.config=$modules.plain.PlainLoginModule required \\
    user_admin="admin-secret" user_guest="guest-secret";
$listener.scram-sha-256.sasl.jaas.config=$modules.scram.ScramLoginModule required;
$listener.scram-sha-512.sasl.jaas.config=$modules.scram.ScramLoginModule required;
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
super.users=User:admin;User:ANONYMOUS
END
}

kafka_launch() {
    local users=() user bits plugins=''
    if $secure; then
        certify >> log 2>&1
        for user in admin guest; do
            for bits in 256 512; do users+=(--add-scram "SCRAM-SHA-$bits=[name=$user,password=$user-secret]"); done
        done
    fi
    kafka_properties "$1" > server.properties
    if grep -q =ManagedPolicy server.properties; then
        java -m jdk.compiler/com.sun.tools.javac.Main -proc:none -d classes \
            -cp "$kafka_jars/kafka-clients-$kafka_version.jar" "$scripts/servers.d/ManagedPolicy.java"
        plugins=:classes
    fi
    if [ ! -f data/meta.properties ]; then
        kafka_tool kafka.tools.StorageTool format -t dGFybi10ZXN0LWthZmthMA -c server.properties "${users[@]}" >> log 2>&1
        # The tool does not sync, and a broker whose power is cut before the kernel does will never start again.
        sync data data/*
    fi
    launch "${kafka_java[@]}" "-Xmx$heap" -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -cp "$kafka_jars/*$plugins" \
        -Dorg.slf4j.simpleLogger.showDateTime=true -Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS \
        -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -Dorg.slf4j.simpleLogger.log.kafka.server.KafkaRaftServer=info \
        kafka.Kafka server.properties
}

kafka_ready() { grep -q 'Kafka Server started' "$(folder "$1")/log"; }
