import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;

/** Runs the file that each line of input names, in this JVM, until the next line. The arguments are settings, as KEY=VALUE. */
public class FlinkSql {
    public static void main(String[] arguments) throws Exception {
        Configuration settings = new Configuration();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            settings.setString(parts[0], parts[1]);
        }
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String file; (file = input.readLine()) != null; ) {
            TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.newInstance().withConfiguration(settings).build());
            TableResult last = null;
            for (String statement : Files.readString(Path.of(file)).split(";")) {
                last = tables.executeSql(statement);
            }
            System.out.println("running");
            input.readLine();
            last.getJobClient().get().cancel().get();
            last.getJobClient().get().getJobExecutionResult().handle((result, error) -> result).get();
            System.out.println("ended");
        }
        System.exit(0);
    }
}
