package org.australis.cli;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Converts an argument to a path. It refuses a URL, which would otherwise name a local directory such as {@code s3:}. */
final class LocalPathConverter implements CommandLine.ITypeConverter<Path> {
    private static final Pattern URL_SCHEME = Pattern.compile("\\p{Alpha}[\\p{Alnum}+.-]*://");

    @Override
    public Path convert(String text) {
        Matcher scheme = URL_SCHEME.matcher(text);
        if (scheme.lookingAt()) {
            throw new CommandLine.TypeConversionException(
                    "expected a local path, but found a URL that begins with " + scheme.group());
        }
        return Path.of(text);
    }
}
