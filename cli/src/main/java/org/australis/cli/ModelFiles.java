package org.australis.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import org.australis.core.AustralisException;
import org.australis.engine.model.Model;
import org.australis.sql.statement.ModelUploads;

/** Reads the files that CREATE MODEL names, relative to the working directory. */
final class ModelFiles {
    private ModelFiles() {}

    static String embedFiles(String script) {
        return ModelUploads.embedFiles(script, ModelFiles::readFile);
    }

    private static byte[] readFile(String path) {
        try (InputStream input = Files.newInputStream(Path.of(path))) {
            byte[] file = input.readNBytes(Model.MAX_FILE_BYTES + 1);
            if (file.length > Model.MAX_FILE_BYTES) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "the model " + path + " has more than " + Model.MAX_FILE_BYTES + " bytes");
            }
            return file;
        } catch (IOException | InvalidPathException exception) {
            throw new AustralisException(
                    AustralisException.Code.INVALID, "cannot read the model " + path + ": " + exception, exception);
        }
    }
}
