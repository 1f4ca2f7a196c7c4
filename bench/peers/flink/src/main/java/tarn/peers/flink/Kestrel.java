package tarn.peers.flink;

import static tarn.peers.flink.Words.*;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.configuration.StateChangelogOptions;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ParameterTool;
import org.apache.flink.util.TimeUtils;

/** The Kestrel pipeline as five chained tasks and four shuffles. */
public final class Kestrel {
    static final int KEY_GROUPS = 128;

    private record Key(int word) implements KeySelector<byte[], Long> {
        @Override
        public Long getKey(byte[] words) {
            return get(words, word);
        }
    }

    private Kestrel() {}

    public static void main(String[] argv) throws Exception {
        ParameterTool args = ParameterTool.fromArgs(argv);
        String brokers = args.getRequired("kafka");
        String prefix = args.get("prefix", "");
        var naming = TransactionNamingStrategy.valueOf(args.get("transaction-naming", "POOLING"));
        long timeoutMs = TimeUtils.parseDuration(args.get("lookup-timeout", "1s")).toMillis();
        var lookup = new RiskLookup(args.getRequired("risk"), args.getInt("sample-permille", 100), timeoutMs);

        StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
        env.setMaxParallelism(KEY_GROUPS);
        env.getConfig().enableObjectReuse();

        var decoded = env.fromSource(Kafka.source(brokers, prefix), WatermarkStrategy.noWatermarks(), "inputs")
                .process(new Stages.DecodeStamp(), new WordsType(T_IN, CARD_CHAIN)).name("decode-stamp");
        decoded.getSideOutput(Stages.REJECTS)
                .sinkTo(Kafka.sink(brokers, new Kafka.Rejects(prefix + "rejects"), naming)).name("rejects");

        var sampled = decoded.keyBy(new Key(CARD), Types.LONG)
                .map(new Stages.VelocitySample(args.getInt("profile-bytes", 256)), new WordsType(DRAW, CARD_CHAIN))
                .name("velocity-sample");
        var answered = AsyncDataStream
                .orderedWait(sampled, lookup, 0, TimeUnit.MILLISECONDS, args.getInt("lookup-queue", 32_768))
                .name("lookup");
        var chained = DataStreamUtils.reinterpretAsKeyedStream(answered, new Key(CARD), Types.LONG)
                .map(new Stages.History(), new WordsType(CARD_CHAIN, MERCHANT_CHAIN)).name("history");
        // Flink 2.2 fails checkpoints if a task holds two keyed operators under both of these settings.
        if (env.getConfiguration().get(StateChangelogOptions.ENABLE_STATE_CHANGE_LOG)
                && env.getConfiguration().get(StateRecoveryOptions.LOCAL_RECOVERY)) {
            chained.startNewChain();
        }

        chained.connect(decoded.getSideOutput(Stages.FLAGS))
                .keyBy(new Key(MERCHANT), new Key(FLAG_MERCHANT), Types.LONG)
                .process(new Stages.MergeMerchant(), new WordsType(MERCHANT_CHAIN, TERMINAL_CHAIN)).name("merge-merchant")
                .keyBy(new Key(TERMINAL), Types.LONG)
                .process(new Stages.Terminal(), new WordsType(TERMINAL_CHAIN, VERDICT_CHAIN)).name("terminal")
                .keyBy(new Key(CARD), Types.LONG)
                .process(new Stages.ReorderScoreDecide(), new WordsType(VERDICT_CHAIN)).name("reorder-score-decide")
                .sinkTo(Kafka.sink(brokers, new Kafka.Verdicts(prefix + "verdicts"), naming)).name("verdicts");

        if (args.has("start-when")) {
            while (!Files.exists(Path.of(args.get("start-when")))) Thread.sleep(50);
        }
        env.execute("kestrel");
    }
}
