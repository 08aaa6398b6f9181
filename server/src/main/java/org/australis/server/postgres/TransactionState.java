package org.australis.server.postgres;

import java.util.List;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.jspecify.annotations.Nullable;

/** The transaction of one session. Every statement takes effect at once, so it refuses what would need isolation or an undo. */
final class TransactionState {
    private final boolean isInitiallyReadOnly;
    private boolean isReadOnlyByDefault;
    private boolean isOpen;
    /** The access mode of the open transaction. */
    private boolean isOpenReadOnly;

    private int changeCount;
    private String savepointName = "";
    /** The {@link #changeCount} at the latest savepoint. */
    private int savepointChangeCount;

    TransactionState(boolean isInitiallyReadOnly) {
        this.isInitiallyReadOnly = isInitiallyReadOnly;
        isReadOnlyByDefault = isInitiallyReadOnly;
    }

    boolean isOpen() {
        return isOpen;
    }

    boolean isReadOnly() {
        return isOpen ? isOpenReadOnly : isReadOnlyByDefault;
    }

    /** Returns the value of a setting of the transaction, or null for another setting. */
    @Nullable
    String findSetting(String name) {
        return switch (name) {
            case "transaction_read_only" -> isReadOnly() ? "on" : "off";
            case "default_transaction_read_only" -> isReadOnlyByDefault ? "on" : "off";
            default -> null;
        };
    }

    /** {@code tokens} follow BEGIN or START. */
    void beginTransaction(TokenCursor tokens) {
        skipTransactionWord(tokens);
        isOpenReadOnly = parseModes(tokens, isReadOnly());
        isOpen = true;
    }

    /** {@code tokens} follow COMMIT. */
    void commitTransaction(TokenCursor tokens) {
        skipTransactionWord(tokens);
        isOpen &= tokens.acceptTokens("AND", "CHAIN");
        changeCount = 0;
        savepointChangeCount = 0;
    }

    /** {@code tokens} follow ROLLBACK. It fails if it would have to undo a change, and ends the transaction even then. */
    void rollBackTransaction(TokenCursor tokens) {
        skipTransactionWord(tokens);
        int keptCount = changeCount;
        if (tokens.acceptTokens("TO")) {
            tokens.acceptTokens("SAVEPOINT");
            keptCount -= readName(tokens, "a savepoint name").equals(savepointName) ? savepointChangeCount : 0;
        } else {
            commitTransaction(tokens);
        }
        if (keptCount > 0) {
            throw PostgresException.createUnsupportedError(
                    "statements take effect at once, so ROLLBACK has undone none; changes that stay: " + keptCount);
        }
    }

    /** {@code tokens} follow SAVEPOINT. */
    void setSavepoint(TokenCursor tokens) {
        savepointName = readName(tokens, "a savepoint name");
        savepointChangeCount = changeCount;
    }

    /** Applies the {@code tokens} after SET if they set a mode of transactions, and returns whether they did. */
    boolean trySetModes(TokenCursor tokens) {
        if (tokens.acceptTokens("TRANSACTION")) {
            isOpenReadOnly = parseModes(tokens, isOpenReadOnly);
        } else if (tokens.acceptTokens("CHARACTERISTICS", "AS", "TRANSACTION")) {
            isReadOnlyByDefault = parseModes(tokens, isReadOnlyByDefault);
        } else {
            return false;
        }
        return true;
    }

    /** Applies a setting if it is an access mode of transactions, and returns whether it is. */
    boolean trySetValue(String name, String value) {
        switch (name) {
            case "transaction_read_only" -> isOpenReadOnly = Settings.parseBoolean(name, value, isReadOnlyByDefault);
            case "default_transaction_read_only" ->
                isReadOnlyByDefault = Settings.parseBoolean(name, value, isInitiallyReadOnly);
            default -> {
                return false;
            }
        }
        return true;
    }

    void resetDefaults() {
        isReadOnlyByDefault = isInitiallyReadOnly;
    }

    void requireWritable(String commandTag) {
        if (isReadOnly()) {
            throw PostgresException.createReadOnlyError(commandTag);
        }
    }

    void recordChange() {
        changeCount += isOpen ? 1 : 0;
    }

    /** Returns whether the modes are read-only, or {@code isReadOnly} if they have no access mode. */
    private static boolean parseModes(TokenCursor tokens, boolean isReadOnly) {
        boolean result = isReadOnly;
        while (!tokens.isAtEnd()) {
            if (tokens.acceptTokens("READ", "ONLY")) {
                result = true;
            } else if (tokens.acceptTokens("READ", "WRITE")) {
                result = false;
            } else if (tokens.acceptTokens("ISOLATION", "LEVEL")) {
                String level = tokens.readIdentifier("an isolation level").getLowerCaseText();
                Settings.requireSupportedValue(
                        "transaction_isolation",
                        level.equals("read") ? "read " + tokens.readToken().getLowerCaseText() : level);
            } else if (List.of(",", "NOT", "DEFERRABLE").stream().noneMatch(tokens::acceptTokens)) {
                throw tokens.createSyntaxError("a transaction mode");
            }
        }
        return result;
    }

    /** Reads the name of a savepoint or a cursor. */
    static String readName(TokenCursor tokens, String description) {
        Token name = tokens.readIdentifier(description);
        return name.kind() == Token.Kind.WORD ? name.getLowerCaseText() : name.text();
    }

    private static void skipTransactionWord(TokenCursor tokens) {
        var _ = tokens.acceptTokens("WORK") || tokens.acceptTokens("TRANSACTION");
    }
}
