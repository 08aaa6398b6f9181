package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;

/** The YAML comment that begins a file in Astropy's ECSV format. It can give a time another scale than UTC. */
final class EcsvMetadata {
    private static final String FIRST_LINE_PREFIX = "%ECSV ";

    private final StringBuilder yaml = new StringBuilder();
    private boolean isEcsv;

    /** Call it with the text of each comment above the header. */
    void addComment(String text) {
        if (isEcsv && !text.startsWith("#") && yaml.length() <= Input.MAX_RECORD_BYTES) {
            yaml.append(text).append('\n');
        }
        isEcsv |= text.strip().startsWith(FIRST_LINE_PREFIX);
    }

    /** Throws INVALID if a time of another scale would be read as a TIMESTAMP, which is UTC. */
    void requireUtc(Input input, TableDefinition table, InputLayout layout) {
        if (!isEcsv) {
            return;
        }
        for (JsonNode columns : parseYaml(input).findValues("__serialized_columns__")) {
            for (Map.Entry<String, JsonNode> entry : columns.properties()) {
                String scale = entry.getValue().path("scale").asText("utc");
                FieldNames field = new FieldNames(List.of(entry.getKey()));
                if (!scale.equalsIgnoreCase("utc")
                        && table.schema().fields().stream()
                                .anyMatch(column -> column.type().kind() == DataType.Kind.TIMESTAMP
                                        && !layout.isAssigned(column.name())
                                        && field.findIndex(column.name()) >= 0)) {
                    throw AustralisException.invalid(input.name() + ": field " + Values.quoteText(entry.getKey())
                            + " has the time scale " + Values.quoteText(scale)
                            + "; expected UTC. Save it as Time.utc, or subtract the offset with the set option");
                }
            }
        }
    }

    private JsonNode parseYaml(Input input) {
        try {
            return new YAMLMapper().readTree(yaml.toString().stripTrailing().stripIndent());
        } catch (JsonProcessingException exception) {
            throw AustralisException.invalid(
                    input.name() + ": the ECSV header is not valid YAML: " + exception.getOriginalMessage());
        }
    }
}
