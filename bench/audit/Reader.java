// Prints topics from their start with Java's consumer, as `readers.py` has kcat print them.
// Arguments: brokers, isolation level, `follow` or `end`, and the topics.

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

public class Reader {
    public static void main(String[] arguments) throws Exception {
        // With no reset policy, a log that is cut back below what was read ends the reader, and is not passed over.
        Map<String, Object> settings =
            Map.of("bootstrap.servers", arguments[0], "isolation.level", arguments[1], "auto.offset.reset", "none");
        var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        var partitions = new ArrayList<TopicPartition>();
        for (String topic : List.of(arguments).subList(3, arguments.length)) {
            consumer.partitionsFor(topic).forEach(it -> partitions.add(new TopicPartition(topic, it.partition())));
        }
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        var ends = consumer.endOffsets(partitions);
        var out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
        while (arguments[2].equals("follow") || partitions.stream().anyMatch(it -> consumer.position(it) < ends.get(it))) {
            for (var message : consumer.poll(Duration.ofMillis(200))) {
                out.write((message.topic() + " " + message.partition() + " " + message.value().length + "\n").getBytes());
                out.write(message.value());
            }
            out.flush();
        }
    }
}
