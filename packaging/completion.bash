# Completes keyspan and keyspand from their --help, so it knows whatever they do.
_keyspan() {
  local command=("$1") i words
  for ((i = 1; i < COMP_CWORD; i++)); do
    if [[ ${COMP_WORDS[i]} == -- ]]; then
      _command_offset $((i + 1))
      return
    fi
    if [[ $(_keyspan_words "${command[@]}") == *$'\n'"${COMP_WORDS[i]}"$'\n'* && ${COMP_WORDS[i]} != -* ]]; then
      command+=("${COMP_WORDS[i]}")
    fi
  done
  words=$(_keyspan_words "${command[@]}")
  # With no match, bash offers file names.
  [[ $3 =~ ^--(dir|run-dir|config|key|data)$ ]] || mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")
}

# One a line: the options, then the subcommands.
_keyspan_words() {
  "$@" --help 2>/dev/null | sed -nE 's/^  (-.,)?(--[a-z-]+).*/\2/p; /^Subcommands:/,$ s/^  ([a-z-]+) .*/\1/p'
  echo --help
}

complete -o default -F _keyspan keyspan keyspand
