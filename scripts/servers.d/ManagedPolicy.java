import java.util.Map;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/** Refuses new topics for the reasons that managed services have. Use --set create.topic.policy.class.name=ManagedPolicy. */
public class ManagedPolicy implements CreateTopicPolicy {
    public void validate(RequestMetadata topic) {
        if (topic.topic().startsWith("__")) return;
        Map<String, String> settings = topic.configs();
        refuseIf(Long.parseLong(settings.getOrDefault("max.message.bytes", "0")) > 8 << 20, "max.message.bytes");
        refuseIf(Long.parseLong(settings.getOrDefault("segment.bytes", "1073741824")) < 50 << 20, "segment.bytes");
        refuseIf(Long.parseLong(settings.getOrDefault("segment.ms", "604800000")) < 14_400_000, "segment.ms");
        refuseIf(settings.containsKey("compression.type"), "compression.type");
        refuseIf(settings.containsKey("unclean.leader.election.enable"), "unclean.leader.election.enable");
        refuseIf(topic.numPartitions() == null && !topic.replicasAssignments().isEmpty(), "placement");
        refuseIf(topic.topic().contains("threefold") && topic.replicationFactor() != 3, "replication factor");
        refuseIf(topic.topic().contains("forbidden"), "name");
    }

    private static void refuseIf(boolean isRefused, String what) {
        if (isRefused) throw new PolicyViolationException("this " + what + " is not allowed");
    }

    public void configure(Map<String, ?> settings) {}

    public void close() {}
}
