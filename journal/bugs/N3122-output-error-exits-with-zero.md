# N3122: commands exit with 0 although their result could not be written

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** With standard output on a full disk, `token create`, `export`, `status` and `sql` printed no error.
- **Cause.** A `PrintWriter` records its errors, and only the commands that stream rows read them.
- **Fix.** `Main` checks the writer after every command. The command's effect, such as a new token, remains.
- **Test.** `OutputErrorTest`.
