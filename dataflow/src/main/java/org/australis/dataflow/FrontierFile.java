package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.io.BootRegisters;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.storage.RestoreMarkers;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.deployment.FragmentId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the delivered frontiers of a node. A file that is damaged, restored from a backup or known to be rolled back counts as missing.
 * After a reboot it cannot be told from an earlier copy, so its frontiers are incomplete.
 *
 * <p>It is a {@link RecordFile} whose records end at sector boundaries: a header, and pages of entries. A page is overwritten in place,
 * which is atomic, so one fsync suffices and any invalid record is damage. The file is replaced when the set of fragments changes.
 */
final class FrontierFile {
    static final String PATH = "delivered-frontiers";

    private static final Logger LOG = LoggerFactory.getLogger(FrontierFile.class);
    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = SECTOR_BYTES - RecordFile.RECORD_OVERHEAD_BYTES;
    /** A page begins with the sequence number of its last write, and its entry count. */
    private static final int PAGE_ENTRY_BYTES = PAGE_BYTES - Long.BYTES - 1;

    /** {@code listsAllReplicas} is whether a replica without an entry has certainly delivered nothing from this node. */
    record Content(Map<FragmentId, DeliveredFrontier> frontiers, boolean listsAllReplicas) {
        static final Content MISSING = new Content(Map.of(), false);
    }

    /** {@code timeOffsets} are the positions of the fragments' times in {@code entries}. */
    private record Page(List<FragmentId> fragments, List<Integer> timeOffsets, WireWriter entries) {}

    private record Location(int pageIndex, int timeOffset) {}

    private final Storage storage;
    /** Has the last durable sequence number, which reveals a rollback of the disk unless the machine has rebooted. */
    private final BootRegisters registers;

    private final Map<FragmentId, Location> locations = new HashMap<>();
    private long sequence;
    /** Null until this process has replaced the file. A failed fsync of an earlier one may have left readable pages unwritten. */
    private @Nullable RecordFile file;

    private List<Page> storedPages = List.of();
    private boolean storedListsAllReplicas;

    FrontierFile(Storage storage, BootRegisters registers) {
        this.storage = storage;
        this.registers = registers;
        byte[] value = registers.readValue(PATH);
        sequence = value == null || value.length != Long.BYTES ? 0 : new WireReader(value).readLong();
    }

    /** Must precede the first {@link #writeContent}. */
    Content readContent() {
        if (!storage.exists(PATH)) {
            return Content.MISSING;
        }
        try {
            RecordFile source = RecordFile.open(storage, PATH, FileFormats.DELIVERED_FRONTIERS);
            try {
                return readRecords(source);
            } finally {
                source.close();
            }
        } catch (AustralisException exception) {
            if (!FragmentFailures.isCorruption(exception)) {
                throw exception;
            }
            LOG.error("Ignoring {}: {}", PATH, exception.getMessage());
            return Content.MISSING;
        }
    }

    /** Calls back when {@code content} is durable. Calls must not overlap. Throws {@code UncheckedIOException} if the disk is full. */
    void writeContent(Content content, Runnable callback) {
        List<Page> pages = encodePages(content.frontiers());
        sequence++;
        Runnable syncListener = createSyncListener(callback);
        if (file != null
                && content.listsAllReplicas() == storedListsAllReplicas
                && listFragments(pages).equals(listFragments(storedPages))) {
            for (int index = 0; index < pages.size(); index++) {
                if (!Arrays.equals(
                        pages.get(index).entries().toByteArray(),
                        storedPages.get(index).entries().toByteArray())) {
                    file.rewrite((index + 1L) * SECTOR_BYTES, encodeRecord(pages.get(index)));
                }
            }
            file.syncWithoutMarker(syncListener);
        } else {
            replaceFile(pages, content.listsAllReplicas(), syncListener);
        }
        storedPages = pages;
        storedListsAllReplicas = content.listsAllReplicas();
        locations.clear();
        for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
            Page page = pages.get(pageIndex);
            for (int index = 0; index < page.fragments().size(); index++) {
                locations.put(
                        page.fragments().get(index),
                        new Location(pageIndex, page.timeOffsets().get(index)));
            }
        }
    }

    /**
     * Like {@link #writeContent}, if the content differs from the last one only in the times of {@code changedFrontiers}. Its cost does
     * not depend on the other entries.
     */
    void updateTimes(Map<FragmentId, DeliveredFrontier> changedFrontiers, Runnable callback) {
        BitSet changedPages = new BitSet();
        changedFrontiers.forEach((id, frontier) -> {
            Location location = Objects.requireNonNull(locations.get(id));
            ByteBuffer.wrap(storedPages.get(location.pageIndex()).entries().array())
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putLong(location.timeOffset(), frontier.time());
            changedPages.set(location.pageIndex());
        });
        sequence++;
        RecordFile target = Objects.requireNonNull(file);
        List<Page> pages = storedPages;
        // After a failed write, the pages in memory are not those of the file, which must then be replaced.
        storedPages = List.of();
        changedPages.stream()
                .forEach(index -> target.rewrite((index + 1L) * SECTOR_BYTES, encodeRecord(pages.get(index))));
        storedPages = pages;
        target.syncWithoutMarker(createSyncListener(callback));
    }

    private Runnable createSyncListener(Runnable callback) {
        return () -> {
            WireWriter value = new WireWriter(Long.BYTES);
            value.writeLong(sequence);
            registers.writeValue(PATH, value.toByteArray());
            callback.run();
        };
    }

    private Content readRecords(RecordFile source) {
        WireReader header = new WireReader(source.read(source.getFirstPosition()));
        boolean isRestored = header.readInt() != hashRestoreMarkers();
        boolean listsAllReplicas = header.readBoolean();
        int pageCount = header.readVarInt();
        long storedSequence = header.readLong();
        Map<FragmentId, DeliveredFrontier> frontiers = new LinkedHashMap<>();
        for (int index = 0; index < pageCount; index++) {
            WireReader page = new WireReader(source.read((index + 1L) * SECTOR_BYTES));
            storedSequence = Math.max(storedSequence, page.readLong());
            for (int remainingCount = page.readByte(); remainingCount > 0; remainingCount--) {
                frontiers.put(FragmentId.read(page), DeliveredFrontier.read(page));
            }
        }
        if (isRestored || storedSequence < sequence) {
            LOG.warn("Ignoring {}: it is an earlier copy", PATH);
            return Content.MISSING;
        }
        boolean isCurrent = sequence > 0;
        sequence = storedSequence;
        if (!isCurrent) {
            frontiers.replaceAll((_, frontier) -> new DeliveredFrontier(frontier.time(), false, frontier.replicas()));
        }
        return new Content(frontiers, listsAllReplicas && isCurrent);
    }

    private void replaceFile(List<Page> pages, boolean listsAllReplicas, Runnable callback) {
        WireWriter header = new WireWriter();
        header.writeInt(hashRestoreMarkers());
        header.writeBoolean(listsAllReplicas);
        header.writeVarLong(pages.size());
        header.writeLong(sequence);

        String temporaryPath = PATH + ".tmp";
        storage.delete(temporaryPath);
        RecordFile replacement = RecordFile.open(storage, temporaryPath, FileFormats.DELIVERED_FRONTIERS);
        try {
            replacement.append(Arrays.copyOf(header.toByteArray(), PAGE_BYTES - RecordFile.HEADER_BYTES));
            pages.forEach(page -> replacement.append(encodeRecord(page)));
        } catch (UncheckedIOException exception) {
            replacement.close();
            throw exception;
        }
        if (file != null) {
            file.close();
        }
        file = replacement;
        replacement.syncWithoutMarker(() -> storage.rename(temporaryPath, PATH, callback));
    }

    private int hashRestoreMarkers() {
        return RestoreMarkers.listMarkers(storage).hashCode();
    }

    private byte[] encodeRecord(Page page) {
        WireWriter writer = new WireWriter(PAGE_BYTES);
        writer.writeLong(sequence);
        writer.writeByte(page.fragments().size());
        writer.writeRaw(page.entries().array(), 0, page.entries().size());
        return Arrays.copyOf(writer.toByteArray(), PAGE_BYTES);
    }

    private static List<Page> encodePages(Map<FragmentId, DeliveredFrontier> frontiers) {
        List<Page> pages = new ArrayList<>();
        frontiers.forEach((id, frontier) -> {
            WireWriter entry = encodeEntry(id, frontier);
            if (entry.size() > PAGE_ENTRY_BYTES) {
                // Without the names of its replicas, a frontier cannot be checked for evictions after a restart.
                entry = encodeEntry(id, new DeliveredFrontier(frontier.time(), false, List.of()));
            }
            if (pages.isEmpty() || pages.getLast().entries().size() + entry.size() > PAGE_ENTRY_BYTES) {
                pages.add(new Page(new ArrayList<>(), new ArrayList<>(), new WireWriter(PAGE_ENTRY_BYTES)));
            }
            WireWriter key = new WireWriter();
            id.write(key);
            pages.getLast().timeOffsets().add(pages.getLast().entries().size() + key.size());
            pages.getLast().fragments().add(id);
            pages.getLast().entries().writeRaw(entry.array(), 0, entry.size());
        });
        return pages;
    }

    private static WireWriter encodeEntry(FragmentId id, DeliveredFrontier frontier) {
        WireWriter writer = new WireWriter();
        id.write(writer);
        frontier.write(writer);
        return writer;
    }

    private static List<List<FragmentId>> listFragments(List<Page> pages) {
        return pages.stream().map(Page::fragments).toList();
    }
}
