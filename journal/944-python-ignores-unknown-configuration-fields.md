# Python ignores unknown configuration fields

**Found by** a model, which ran about 480 variants of route, configuration, cluster and key files through the command line and the Python client, and then read the Python loaders.
The command line misread none. Python raised a bare `KeyError` or `TypeError` for a missing or quoted value. It refused a byte order mark, which Rust accepts.
It ignored a misspelled `state_directory`, and so did not share the command line's heights.

**Fix.** One function reads all three TOML files, and names the file and the field. `ClientConfig.load` refuses an unknown field, as Rust does.

**Tests.** `test_load_files_with_byte_order_mark`, `test_name_file_and_cause_of_error`.
